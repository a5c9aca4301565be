# After 0.2.0, an embedded catalog's coordinator can ask an operator without need: now the rule

An outside test of [the fence](K9_deposed_copy_answers_without_keepers.md) found two cases. In both, statements get `58000` until the command in the error is run, which gives up nothing. The causes are by reading.

| How it shows | Cause |
|---|---|
| The upgraded coordinator has a new address, and a worker moves with its disk during the first step of that takeover. The fence for copied disks brought this about | The next try asks whether the *step's* coordinator could have proved its end. The step does not say that it took over from 0.2.0 |
| It is upgraded in place, restarts before it first reaches its workers, and a keeper was replaced empty at a new address | Only 0.2.0's session tells where that ran, and the first start deletes it. `Runs` could record it |

It also asks for a keeper that has moved if its own folder is empty, or older than 0.2.0's last start. That is the safe side.

No test shows either. Since 0.2.0 is [upgraded by a stop](../one-release-back.md), its session is no longer consulted, and the question is one of that upgrade's refusals.
