# What bounds speculation on a trained model

**The aims for SmolLM2-1.7B and its 135M were mostly missed, and this entry says what bounds each. Past about 50 chats a ring, the bound is the cost of a row, and not the drafter or the policy.**

## The roofline

Drafts can save only time on the wire, and they spend time in the stages. The gain is the tokens that a stream gets in a trip, over the trip's growth.

- **Tokens in a trip.** The sibling hits 0.78 at best, so a chain yields at most 4.5 tokens. Under load it reads less and hits about 0.6, which makes that 2.5.
- **The trip's growth.** A stage that spends a share `u` of its time on rows takes `step_s / (1 - u)` for a step. A token waits for about seven steps, besides the wire's 165 ms.
  A gain of `g` multiplies `u` by about `1.25 g`, since each token brings its share of a prompt and up to 0.4 wasted rows. So no policy gains more than `0.8 / u`, where `u` is off's, and queues stop it well short of that.

## Each aim

Figures are the median stream, on over off. Real ones are single runs, but for the first two rows, which have three.

| case | aim | reached | what bounds it |
|---|---|---|---|
| 64 chats on 32 cores, AVX2 | 1.2 | [1.22](final-figures-0.7.md#speculation-on-against-off) on a Zen 3; [1.22](lending-by-outlook.md) in virtual time | A row takes 0.9 ms, so only drafts with about even odds repay theirs. Of the tokens 0.41 are drafted, the trip grows by 1.27, and the drafter's split costs 0.025. |
| 32 agents, AVX2 | 1.2 | [1.38](final-figures-0.7.md#speculation-on-against-off) on a Zen 3; about 1.4 in virtual time | The same, with a prefix of 4,000 tokens to read. |
| Both, with VNNI | 1.6 | Not run on real cores. In virtual time 1.54 and 1.66, in one seed | A row takes 0.4 ms. Of the chats' tokens 0.53 are drafted, and the trip grows by 1.26. Each level of a chain waits for a step, and for a pass of the sibling, which costs 0.6 of a step. |
| Both, with AMX | 1.8 | Not run: we had no such machine | |
| 300 chats on 32 cores | 0.95 | [1.01](final-figures-0.7.md#speculation-on-against-off), in the quietest of three pairs | The ring is full, so nothing can be gained. The split's 0.025 and the budget's 0.02 leave almost no margin. |
| 300 chats on eight machines | 1.4, and 6.5 tokens a second on a Zen 5 | [1.04](eight-machines.md#sixteen-zen-4s) on Zen 4s; 1.26 and about 4.4 tokens a second on Zen 5s in virtual time | On the Zen 4s `u` is 0.5 with speculation off. A gain of 1.4 would make it 0.88, and steps four times as long. On Zen 5s it is 0.43, and [whole chains would make 1.5](guards-that-lend.md#what-bounds-it): 5.3 tokens a second. |
| The same on sixteen | 2 | 1.33 on Zen 4s; [1.55](eight-machines.md#which-shape) on Zen 5s in virtual time | Off's `u` is 0.2 on Zen 5s. A gain of 2 would make it 0.5, and the trip a quarter longer, so it needs 2.5 tokens a trip: all that this sibling can give under load. Looser guards and a lower price gained nothing. |
| The floor, and first tokens | 0.95, and 1.25 | Missed by [hard answers of under 60 tokens](bugs/f2123-hard-streams-beside-a-sibling.md) | [Such an answer cannot be told](lending-by-outlook.md#what-is-inherent) from a run of bad luck until it ends. |
| `relay distill`, in 20 minutes | a hit rate of 0.50 | [0.51](self-chat.md#eight-cores-and-a-3b), in 21 minutes | SmolLM3-3B's reached 0.34 on two cores, for lack of samples. Its gain is not known. |

So the next gain needs cheaper rows, more rings, or a drafter that hits more often at less cost.
