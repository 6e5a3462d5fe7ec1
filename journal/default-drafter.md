# A drafter with no flag

**The choice.** `relay serve` and `relay up` take a head or a small sibling that lies beside the model, and for a Hub id fetch a pinned one from the same publisher. [The rules](../docs/models.md#heads-and-siblings) are in the manual.

**The problem.** As it came, SmolLM2-1.7B gained 1.05 times on chat, since retrieval hits one token in ten of a short answer. With `--draft-model` and its 135M, one stream gained three to five times. Nothing told a user so.

| question | chosen | not chosen, and why |
|---|---|---|
| What is a relative? | Its name begins with the same word and has a size, and then 99% of the tokens must be the same. | Opening every model in the folder: comparing one tokenizer takes up to seconds, and the folder may be `~/Downloads`. A table of families: it would miss every fine-tune. |
| Which of several? | A head, and then the smallest. | The most accurate. The 360M hits 0.74 on chat where the 135M hits 0.69, but at eight streams it made 7.9 tokens a second against 8.7. |
| Whose files? | The model's owner's. | Anyone's: joiners are sent the drafter, and a model may lie in `/tmp`. |
| What is fetched? | Only a sibling that we have measured, at that commit. For other families start-up names the flag. | `main` of each family's smallest model: it could change under a cluster, and some are gated. |
| Memory | A drafter that was found gets only what the longest context leaves. | The rule for one that is named, which keeps 65,536 tokens: a model of 128,000 would have lost context to a file that nobody asked for. |
| A sibling that comes late | It drafts from the next start. | Taking it up while serving, as a distilled drafter is. A sibling changes the split and the KV cache's size, so that is a change of the cluster's settings, which today restarts every machine. For the same reason a cluster with several gateways is only told of one. |

**What can go wrong.** A head for another model of the same family, size and shape is taken, and drafts badly. [The ledger](ledger.md) then rests it. No token can change.
