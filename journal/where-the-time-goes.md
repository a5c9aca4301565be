# Where the time goes

## The question

On 600 workers with a core each, under Monday's pages and feed, how far is a page from the least time that the hardware needs, and where is the rest spent?

One host cannot say. There 600 workers share 32 cores, so a busy worker takes an idle one's core, no stage has a tail, and there is no network.
The brief's size is 600 workers and 8,192 buckets, so no smaller cluster answers it.
