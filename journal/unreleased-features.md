# Features that were left out of 0.8

**`relay plan`, six families of models and INT4 folders were written after 0.7, and are kept only as [a patch](patches/plan-and-new-architectures.patch).**
0.8 is a release of fixes. These came to nearly 4,000 lines with their tests, none of the models had run with trained weights, and the one check of them from outside
[found five bugs](audits/models-0.7.md). Each such model is refused by name, as in 0.7.

| in the patch | its design |
|---|---|
| `relay plan`, and the check of a Hub model's config before its weights are fetched, which read the same outline | [`relay plan`](relay-plan.md) |
| Gemma 4, Mixtral, and Mistral 3 with Devstral 2 and Ministral 3 | [Gemma 4 and Mistral 3](gemma-4-and-mistral-3.md) |
| DeepSeek V3.2 and GLM-5, and stages that cannot begin at every layer | [Sparse attention](sparse-attention.md) |
| Kimi K2.5, and folders in INT4 | |

The other choice was to keep the code and leave it out of the manual. That lost, because users would still have been served by it, and every later fix would have had more cases to cover.
The fixes that came with them stay, such as [H1210](bugs/h1210-yarn-gave-no-context.md) to [H1213](bugs/h1213-odd-field-gave-a-python-error.md), and so do the faster kernels.

The patch applies to `c6979c8c`. It lacks the binary fixtures, which `experiments.converter_oracle` and `experiments.head_oracle` write again. The models' formats of calls are in a patch of their own, `new-call-formats.patch`.
