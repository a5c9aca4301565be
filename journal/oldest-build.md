# The oldest build that may run beside this one

## The problem

Coordinators up to fcc8f3c commit without premises. A migration that one of them ran during a rolling upgrade lost rows that others had confirmed, and no later build could prevent it.
Running beside such builds also took five feature versions' worth of gates: two rules for cutting a restore, columns that were silently narrowed, and renames that were refused.

## Options

| Option | Against |
|---|---|
| Keep the gates, and document the loss | A note is no fix for lost rows |
| Refuse in the handshake between nodes | It carries only a build's name. And coordinators need not talk to each other to commit: they share only the catalog |
| Refuse while an old node answers | Silence proves nothing: a paused coordinator comes back with its open transactions |
| Serve once every worker has come back with a new build | One dead worker would keep the cluster down |
| **Raise the feature version to 5 before serving** | No way back, even before `FINISH UPGRADE` |

The last is what makes it safe. An old coordinator must read the log before it can append, and stops at a version that it does not know. Old workers get no reply to their heartbeats.
A worker that last ran an old build does not hold the raise up, since it can come back only with a new one.

The check for nodes that answer is kept as a courtesy, so that an operator who begins a rolling upgrade by mistake gets a message, and does not stop the running cluster.
A new worker knows an old coordinator by a field that its reply lacks.

Gates that a replay consults stay, as do the readers of old formats: an old log must still give the state that it gave.
