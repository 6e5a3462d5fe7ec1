# The prefix cache

*The choice.* The first stage assumes that the others hold what it holds. A miss is a gap like any other.

**The problem.** A coding agent sends mostly the same prompt again. 4,000 tokens are 160 ms of every stage's
time and 2 MB on every link. But four stages hold four caches, which fail and evict apart, and a page wrongly
taken for another would give wrong tokens with no error.

**Keys.** A page is 16 rows. Its key hashes the tenant and every token up to its end. Only the head hashes, and
only committed rows; keys ride on windows with their page number. So a key means the same on every stage, in
every generation and on a standby, and one tenant cannot time another's prompts.

**Who knows what is cached?** These were weighed, and only the last was built.

| option | cost |
|---|---|
| The head decides every stage's evictions | One lost message, and its picture is wrong. A standby's lag has no place in it. |
| Ask round the ring first | A whole extra trip before every first token: 2 trips, where the target is 1.3 |
| Send all the rows, and let each stage skip what it has | No agreement needed, but 2 MB a hop: 16 ms each at 1 Gbit/s, and half a second on `thin` |
| **Assume that the others hold what the head holds** | One trip on a hit. A stage that lacks it reports a gap with how much it has, and the head goes back to there. |

The last needs no new message, since a miss is a gap like any other. On going back, it becomes the third: stages that
do hold the rows replay their saved outputs. The starting design had a rebuild ignore the prefix cache, for fear of
missing again. It cannot miss for ever, because each gap names a smaller offset, and a stage pins its pages once it has seen the attempt.

**Eviction.** Least recently used, a chain's deepest pages first. A cache sized for a million tokens would, once full of
old prompts, break the 1.5 GB limit on a worker. So idle pages go as soon as the pool is 45% full, though live streams may use all of it.

**What branching costs it.** A page can be sealed only when its rows sit at their positions. A long run with no reject after a second choice
won is therefore not cached until the next rollback. That slows its recovery, and changes no token.

The time to a first token on a hit is in [benchmarks](../docs/benchmarks.md).
