# The same 32 workers relayed every large broadcast

**Found by** a run of `fleet` on 600 workers, with the bytes that each worker sent.

**How it showed.** A tile sent 4.2 MB of key bitmaps to 580 readers. The workers with the lowest ids sent 100 to 157 MB a second, where the median one sent 9.
They fell silent for seconds, and were taken for down 120 times in a minute. Retries and hedges followed.

**Cause.** A relay is one of the first few workers at its crossing, so that its connections stay open. A shuffle's grid has many rows, and so many sites. A broadcast's has one row, and had 32 at most.

**Fix.** A broadcast's crossing has twice as many sites as its grid has columns. The largest are relayed by 512 of 600 workers in turn, and small ones by 16 as before.
A reader may have to dial its relay, which is 1 ms beside the megabytes that it then reads. Each relay still sends its column 150 MB: only a plan that sends less can change that.

**Test.** `most_workers_take_turns_to_relay_a_large_broadcast_and_few_a_small_one` in `scheduler/src/supervisor/grid.rs`.
