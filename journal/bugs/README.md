# Bugs

One file for each bug: how it showed, what caused it, how it was mended, which test shows it, and what the fix cost. Most were found at `bdec4ca`.
The letter is the class, worst first: **L**ost data, a **W**rong answer, a **H**ang or an outage, **S**ecurity, speculation's **F**loor, other
promises of **T**ime, and the **D**ocuments. A bug is *a limit* if what is left of it [can have no fix](../limits.md), and the manual says so. A fix has been *attacked* if someone who did not write it has tried to break it.

| bug | what happened | state | attacked |
|---|---|---|---|
| [L1](l1-keys-that-merge.md) | One gateway's missing `api-keys` erased every key, and deleted keys came back | mended | yes |
| [L2](l2-old-disk-acts-alone.md) | An early copy of `serve`'s disk acted alone | mended | yes |
| [L3](l3-names-lead-out.md) | A model's folder, or a gateway, could overwrite any file on a joiner | mended | yes |
| [L4](l4-out-overwrites.md) | `relay distill --out` overwrote the model, and a worse drafter replaced a better one | mended | yes |
| [L5](l5-weights-swept.md) | After two weeks of serving, a restart deleted the worker's own weights | mended | yes |
| [L6](l6-another-keys-file.md) | `serve --api-keys` with another file deleted the first file's keys | mended | yes |
| [L7](l7-old-copies-delete-keys.md) | A backup with its own time, or an editor's buffer, deleted newer keys | mended | yes |
| [L8](l8-deletion-during-upgrade.md) | A key that was deleted during the upgrade stayed valid on other gateways | mended | yes |
| [L9](l9-deletion-on-a-full-disk.md) | A key that was deleted on a gateway with a full disk stayed valid on the others | mended | yes |
| [L10](l10-restless-keys-file.md) | No edit of the keys took effect while a script kept appending to the file | mended | yes |
| [L11](l11-edit-of-a-flawed-file.md) | After `--api-keys FILE` was restored, lost or torn, its next edit deleted the newer keys | mended | yes |
| [L12](l12-slow-writer-unseen.md) | A slow writer of the keys file went unseen, and its last keys were deleted | mended | yes |
| [L13](l13-upgrade-made-twice.md) | A state folder from before the upgrade deleted other gateways' keys | mended | yes |
| [L14](l14-deletion-outranked.md) | A key that had once been brought back outlived its next deletion | mended | yes |
| [L15](l15-authority-made-again.md) | A missing `ca.pem` made `serve` overwrite the authority's key | mended | yes |
| [L16](l16-fetched-copy-as-the-operators.md) | A drafter beside a gateway's copy of the model was deleted, and `--model` destroyed that copy | mended | yes |
| [L17](l17-image-with-the-last-version.md) | A machine image that still had 0.3 replaced an upgraded cluster's keys | mended | yes |
| [L18](l18-edit-before-the-rename.md) | An edit of `api-keys` just before Relay's own rewrite was lost | mended | yes |
| [L19](l19-mark-hides-the-version.md) | A byte order mark hid the version line, so an editor's old buffer deleted a newer key | mended |  |
| [L25](l25-confirmed-but-not-on-disk.md) | A change of keys was confirmed though the files had been deleted | mended |  |
| [L190](l190-reboot-undid-a-replacement.md) | A reboot undid `relay model replace`, or failed for want of the old model | mended |  |
| [L191](l191-one-change-took-anothers-model.md) | A setting cancelled a replacement, and a flag of `relay serve` replaced an unrelated model | mended |  |
| [L201](l201-drain-left-usage-behind.md) | `relay drain` returned before the usage had been copied | mended |  |
| [L205](l205-ctrl-c-lost-whole-replies.md) | Ctrl-C lost the usage of replies that were not streamed | mended |  |
| [L300](l300-a-front-dropped-its-counts.md) | A front dropped its counts | mended | yes |
| [L301](l301-a-full-disk-lost-usage-at-a-drain.md) | On a full disk, a drain or SIGTERM lost all unsaved usage | mended | yes |
| [L302](l302-a-removal-lost-usage.md) | `relay remove` of a running gateway lost its last usage | mended | yes |
| [L303](l303-a-hung-agent-copied-nothing.md) | A gateway whose agent hung copied no usage | mended | yes |
| [L304](l304-a-live-backup-did-not-restore.md) | A backup of a live `accounts/` did not restore | mended | yes |
| [L305](l305-a-flipped-bit-changed-bills.md) | One flipped bit erased usage, or billed another tenant | mended | yes |
| [L306](l306-days-closed-without-a-gateway.md) | The lines of a gateway that was away for three days were lost | mended |  |
| [L310](l310-old-disk-undoes-commands.md) | An old disk on the machine of `relay serve` undid confirmed models and settings | mended |  |
| [L311](l311-infinite-flag-undoes-settings.md) | With a flag of `inf`, every reboot undid `relay config set` | mended |  |
| [L312](l312-edited-template-undoes-commands.md) | After an edit of the template, a restart undid settings and brought a replaced template back | mended |  |
| [L313](l313-moved-copy-ignored.md) | `relay model replace` by a moved copy recorded nothing | mended |  |
| [L314](l314-half-applied-settings.md) | A `relay config set` that failed stayed half applied | mended |  |
| [L360](l360-rejected-call-was-run.md) | An agent ran a call that Relay went on to reject, and overwrote a file | mended | yes |
| [L371](l371-flipped-bit-in-keys.md) | One flipped bit in a gateway's keys moved a key to another tenant, on every gateway | mended | yes |
| [L372](l372-flipped-bit-in-the-roster.md) | One flipped bit in a gateway's roster removed the only model, on every gateway | mended | yes |
| [L377](l377-an-emptied-ledger-looked-new.md) | An emptied `accounts.sqlite` lost all usage in silence | mended |  |
| [L462](l462-first-keys-printed-unconfirmed.md) | `serve` printed keys that only its own disk held | mended |  |
| [L383](l383-removal-with-a-hung-agent.md) | Removing a gateway whose agent hangs can lose its last two seconds of usage | mended | yes |
| [L384](l384-a-second-sync-was-believed.md) | A sync of the accounts after one that had failed was taken for success | mended |  |
| [L510](l510-random-key-refused-for-its-tenant.md) | After the upgrade, a random key got a 401 because of its tenant's name | mended |  |
| [L513](l513-repaired-roster-overwritten.md) | A running gateway overwrote a roster that had been repaired and put back | mended |  |
| [L600](l600-respelt-model-undoes-a-replacement.md) | `relay serve DIR/` for `DIR` put a replaced model back | mended |  |
| [L603](l603-reboot-brings-a-removed-model-back.md) | A reboot undid `relay model remove` | mended |  |
| [L604](l604-withdrawn-serve-strips-a-replacement.md) | A withdrawn `relay serve` stripped the template from a model that a command had chosen | mended |  |
| [L606](l606-upgrade-undoes-a-replacement.md) | A setting during an upgrade made `relay serve` undo a replacement by 0.5 | mended |  |
| [L607](l607-reboot-spreads-damaged-weights.md) | A reboot spread damaged weights, and the sound copies were deleted | mended |  |
| [L608](l608-restore-goes-back-to-the-replaced-model.md) | A restore went back to a replaced model, in silence | mended |  |
| [L610](l610-lone-machine-cannot-withdraw.md) | A lone machine dropped its model for one that it could not serve | mended |  |
| [L681](l681-damage-spreads-from-an-old-disk.md) | Damaged weights still spread from a restored gateway | mended |  |
| [L683](l683-lone-machine-loses-a-commands-model.md) | A lone machine still lost a command's model to one that did not fit | mended |  |
| [L783](l783-damaged-gguf-header-spread.md) | A damaged header of a GGUF file replaced every sound copy | mended | yes |
| [L830](l830-damaged-first-part-spread.md) | A damaged first part of a split GGUF model still spread | mended | yes |
| [L870](l870-old-gateway-learns-no-pool.md) | During an upgrade, a gateway of 0.5 learned no change of model from a worker | mended |  |
| [L871](l871-damaged-unused-shard-spread.md) | A shard that no layer reads was not treated as weights | mended | yes |
| [L1050](l1050-second-upgrade-undoes-a-command.md) | A second upgrade let a flag undo a command | mended | yes |
| [L1052](l1052-removed-front-loses-its-last-usage.md) | `relay remove` of a running front lost its last usage | mended | yes |
| [L1200](l1200-a-fast-clock-closed-today.md) | After a gateway's clock was ahead, usage was dropped | mended | yes |
| [L1460](l1460-long-hung-front-was-removed.md) | A front that had hung for ten seconds was removed without `--force` | mended | yes |
| [L1500](l1500-one-force-removed-three-holders.md) | After one removal by force, the last copies of some usage were removed with no warning | mended |  |
| [L1760](l1760-restarted-coordinator-forgot-a-hung-front.md) | A coordinator that restarted forgot a hung front | mended |  |
| [L3000](l3000-cut-off-gateway-was-removed.md) | `relay remove` of a gateway that was cut off lost its usage in silence | mended | yes |
| [L3001](l3001-history-was-lost-before-it-was-copied.md) | Usage that was on no gateway that was left went unnamed | mended | yes |
| [L3002](l3002-restored-folder-was-not-synced.md) | A power cut soon after a restore emptied the state folder | mended |  |
| [L3003](l3003-usage-was-confirmed-before-its-sync.md) | Usage was confirmed before it was synced | mended | yes |
| [L3004](l3004-old-accounts-on-a-full-disk.md) | Old accounts on a full disk started unconverted, and nothing was saved | mended |  |
| [L3005](l3005-a-third-of-the-records.md) | A gateway kept a third of the records that it promised | mended |  |
| [L3211](l3211-damage-on-a-full-disk-left-the-spare.md) | Accounts that were damaged on a full disk were not restored from their spare copy | mended |  |
| [W1](w1-faulty-tool-calls.md) | A faulty or cut tool call arrived as a valid call with other arguments | mended | yes |
| [W2](w2-failover-cuts-answer.md) | A failover to a smaller spare cut my answer short, and called it finished | mended | yes |
| [W3](w3-late-failure.md) | A request that was not streamed, and failed late, was a success to OpenAI's SDK | mended | yes |
| [W4](w4-gemma-indentation.md) | Gemma 3 from a folder wrote every indentation as `▁▁▁▁` | mended | yes |
| [W5](w5-turns-that-never-end.md) | The small Qwen3.5 folders never ended a turn, and `<think>` was lost | mended | yes |
| [W6](w6-shared-lexer.md) | Under a grammar, a reply's tokens depended on what other streams had done | mended | yes |
| [W7](w7-served-as-another-model.md) | Ten kinds of checkpoint were served as another model, without a word | mended | yes |
| [W8](w8-hub-picks-another-model.md) | A Hub id with `:Q8_0` could serve another model of the repository | mended | yes |
| [W9](w9-rounded-numbers.md) | 64-bit ids in a schema's `enum` came back rounded, as a success | mended | yes |
| [W9](w9-strict-calls.md) | Strict or forced tool calls broke their schema, or called another tool | mended | yes |
| [W10](w10-thinking-leaks.md) | A model's thoughts came back as its answer, and a call that it only considered was made | mended | yes |
| [W11](w11-resume-joins.md) | An error's `committed` and the resumed reply did not join | mended | yes |
| [W12](w12-drain-slow-reader.md) | SIGTERM cut a slow reader's reply with no error | mended | yes |
| [W13](w13-client-drops-output.md) | Relay's own client dropped tool calls, and mixed a list of prompts into one stream | mended | yes |
| [W14](w14-nameless-call.md) | In Kimi's format, a call with no name swallowed the model's text | mended | yes |
| [W15](w15-rare-wrong-rows.md) | Four rare ways to wrong tokens: a helper's failure, an edited file, another version's pages or weights | mended | yes |
| [W16](w16-small-wrongs.md) | Four small wrong answers | mended | yes |
| [W17](w17-one-fingerprint-two-prompts.md) | A stream could be resumed across the upgrade, and join wrongly | mended | yes |
| [W18](w18-document-breaks-schema.md) | A finished JSON answer broke its schema, and was a success | mended | yes |
| [W19](w19-added-words-split.md) | A fine-tune's added words were split up in every chat | mended | yes |
| [W20](w20-choices-out-of-order.md) | OpenAI's SDK crashed on a stream of several choices | mended | yes |
| [W21](w21-grammar-forbids-valid-arguments.md) | A grammar forbade valid arguments, so a call arrived with others | mended | yes |
| [W22](w22-llama-cannot-answer.md) | With tools and a JSON format, Llama 3 could never answer | mended | yes |
| [W23](w23-parser-changes-values.md) | The parser changed a value that the model had written | mended | yes |
| [W24](w24-parts-of-requests-dropped.md) | Five parts of a request were dropped without a word | mended | yes |
| [W25](w25-agent-kills-gateway.md) | The agent ended its gateway by SIGKILL, so streams were cut without a word | mended | yes |
| [W26](w26-no-drain-when-not-serving.md) | SIGTERM skipped the drain whenever the last news said "not serving" | mended | yes |
| [W27](w27-stop-across-min-tokens.md) | A stop string that began within `min_tokens` was missed | mended |  |
| [W28](w28-resumed-call-marked-finished.md) | Resuming every token of a call that broke its schema marked it finished | mended | yes |
| [W29](w29-gbnf-as-another-language.md) | A grammar in GBNF was enforced as another language | mended | yes |
| [W30](w30-tools-are-not-none.md) | With no tools, some templates told the model that it had some | mended | yes |
| [W31](w31-results-out-of-order.md) | Results of parallel calls that came back in another order were given to the wrong calls | mended | yes |
| [W32](w32-deepseek-never-thinks.md) | DeepSeek V3.1 never thought, whatever the request said | mended | yes |
| [W33](w33-suffix-runs-on.md) | A completion with `suffix` wrote on into the next file | mended | yes |
| [W34](w34-stop-token-and-thoughts-dropped.md) | A stop token that was to be included, and a turn's earlier reasoning items, were dropped | mended | yes |
| [W35](w35-reworded-out-of-its-format.md) | Once a conversation was reworded, the model's calls came back as text | mended | yes |
| [W36](w36-escapes-bent.md) | Under a JSON grammar, `\u00e9` was bent into a control character | mended | yes |
| [W37](w37-bounds-change-numbers.md) | A bound in a schema changed a valid number | mended | yes |
| [W38](w38-answer-turned-into-call.md) | A strict tool turned an answer into a call | mended | yes |
| [W39](w39-values-in-tags.md) | A parameter in tags could not be null, a string arrived as null, and an answer lost characters | mended | yes |
| [W40](w40-resumed-under-another-limit.md) | A stream that was resumed after a change of `--max-model-len` was of another prompt | mended | yes |
| [W41](w41-late-key-renamed.md) | A key that came out of its schema's order was renamed or lost | mended | yes |
| [W42](w42-new-setting-cuts-an-answer.md) | After a new setting, a resumed answer was cut short and called finished | mended | yes |
| [W43](w43-tokenizer-read-again.md) | A spare read the tokenizer again, unchecked, and its grammars chose other tokens | mended | yes |
| [W44](w44-text-around-a-call.md) | Text before and after a call was run together | mended | yes |
| [W45](w45-templates-misread.md) | A model's chat template was passed over, or its file's wrapping reached the prompt | mended |  |
| [W46](w46-greedy-model-sampled.md) | A model that asks for greedy output was sampled, and its limit on output was ignored | mended |  |
| [W47](w47-hubs-cache-misjudged.md) | A Hub id was served without its chat template, or refused though its files were cached | mended |  |
| [W48](w48-edited-files-misread.md) | Four kinds of edited file were misread in silence | mended |  |
| [W50](w50-note-drops-thoughts.md) | A late system note dropped the turn's thoughts, and the cached prefix | mended |  |
| [W55](w55-call-in-open-thought.md) | A call that ended an unclosed thought was an empty `stop` | mended |  |
| [W60](w60-refused-comma.md) | A refused comma lengthened a finished value | mended |  |
| [W61](w61-invented-optional-key.md) | An answer gained an optional key that the model never meant | mended |  |
| [W65](w65-stop-skips-the-check.md) | A stop string after a whole answer skipped its check | mended |  |
| [W66](w66-older-draft-checks-less.md) | One keyword of an older draft switched off the check of newer ones | mended |  |
| [W75](w75-resume-of-a-cut-prompt.md) | A stream whose prompt was cut to a small cache was resumed from another prompt | mended |  |
| [W76](w76-restart-changes-the-model.md) | A restart of `relay serve` took up a new commit, and resumed streams with other weights | mended |  |
| [W77](w77-latin-1-misread.md) | A body in Latin-1 was served without its accents | mended |  |
| [W78](w78-output-taken-for-base64.md) | A command's output was hidden whole if it began like base64 | mended |  |
| [W79](w79-named-but-not-honoured.md) | Fields that change a reply were only named as ignored | mended |  |
| [W80](w80-wrapper-in-the-prompt.md) | A template's JSON or YAML still went into the prompt | mended |  |
| [W81](w81-second-tool-of-a-name.md) | A tool that shared its name, and a thought in a user's message, were dropped in silence | mended |  |
| [W193](w193-a-setting-served-edited-files.md) | `relay config set` began to serve files that had been edited | mended |  |
| [W200](w200-resume-joined-wrongly.md) | A resumed stream was billed twice, or as another model or stream | mended |  |
| [W170](w170-resume-across-models.md) | A stream that was resumed by its tokens alone could go on with another model's | mended |  |
| [W171](w171-another-model-answers.md) | A request for a model whose files a gateway lacked could be answered by another | mended |  |
| [W337](w337-own-client-lost-a-function-call.md) | Relay's own client lost a `function_call` | mended |  |
| [W300](w300-forged-resumes-were-free.md) | Any text could be read for nothing as a `resume` | mended | yes |
| [W301](w301-a-finished-answers-resume-counted-twice.md) | The resume of an answer that the gateway had finished counted twice | mended | yes |
| [W302](w302-identical-streams-shared-a-bill.md) | Identical streams shared one bill, and a later hang-up was free | mended | yes |
| [W303](w303-resumed-choices-counted-again.md) | Each resumed choice counted the request and its prompt again | mended | yes |
| [W304](w304-a-retry-was-billed-twice.md) | A request that a proxy sent again was billed twice | mended | yes |
| [W305](w305-a-renamed-tenant-was-billed-twice.md) | Editing a key's tenant billed its open streams to both | mended |  |
| [W306](w306-billed-for-what-was-never-sent.md) | Tokens that were never sent, and prompts that were never read, were billed | mended |  |
| [W307](w307-two-users-shared-a-row.md) | Two users shared a row | mended |  |
| [W308](w308-usage-was-short-in-silence.md) | `relay usage` was short in silence | mended |  |
| [W309](w309-whole-answers-recorded-as-disconnected.md) | Answers that Relay's own client read whole were on record as `disconnected` | mended |  |
| [W310](w310-changed-limit-did-not-hold.md) | A changed limit did not hold while an older stream was open | mended |  |
| [W311](w311-limits-were-passed.md) | A limit was passed when a core paused, when it was first set, and when a gateway joined | mended | yes |
| [W312](w312-tenant-within-its-limit-was-refused.md) | A tenant within its limit got a 429 | mended |  |
| [W320](w320-paused-front-serves-replaced-model.md) | A machine that was paused through a replacement answered with the replaced model | mended |  |
| [W321](w321-model-changes-with-no-command.md) | A Hub branch changed the weights at a restart, and a template's wrapping went into prompts | mended |  |
| [W330](w330-answer-cut-and-called-finished.md) | An answer was cut short, and ended `length` | mended | yes |
| [W331](w331-resume-mixed-two-models.md) | A `resume` by tokens alone mixed two models | mended | yes |
| [W332](w332-file-cut-at-its-own-tag.md) | A forced call cut a file at the file's own `</parameter>` | mended | yes |
| [W333](w333-check-laxer-than-guide.md) | A strict call or answer broke its schema, and was a success | mended | yes |
| [W334](w334-nullable-was-dropped.md) | Under `nullable: true`, the model's `null` became `1` | mended | yes |
| [W335](w335-finished-value-was-lengthened.md) | A value that the model had finished was lengthened until it was valid | mended | yes |
| [W336](w336-left-out-of-the-prompt.md) | The model was not shown what the client sent, and nothing said so | mended | yes |
| [W350](w350-resumed-scores-mixed-two-models.md) | A prompt's scores came from two models | mended |  |
| [W361](w361-barred-call.md) | A barred tool's call reached the client, or became another tool's | mended |  |
| [W362](w362-result-shown-as-another-calls.md) | A result was shown as another call's, and parts of a message vanished | mended | yes |
| [W363](w363-stop-missed-a-special-token.md) | A stop string never matched a special token | mended |  |
| [W364](w364-harmony-reply-vanished.md) | In Harmony, a call or an answer became an empty reply | mended | yes |
| [W366](w366-settings-in-config-json.md) | Sampling settings in `config.json` were dropped | mended |  |
| [W368](w368-llama-cpp-chunks-had-no-fingerprint.md) | Llama.cpp's streams had their fingerprint only at the end | mended |  |
| [W390](w390-tokens-alone-on-a-new-cluster.md) | A new cluster goes on from another model's tokens | mended |  |
| [W391](w391-tokens-alone-on-a-smaller-cluster.md) | A chat that is resumed by its tokens alone on a smaller cluster ends `length` early | mended |  |
| [W420](w420-quoted-call-is-a-call.md) | A whole call that an answer quotes was a call | mended | yes |
| [W3011](w3011-thought-ended-at-a-mention.md) | A thought that mentioned `</think>` ended there | mended | yes |
| [W3280](w3280-calls-as-text-are-copied.md) | A model that is shown calls as text writes its own as text | partly mended |  |
| [W3281](w3281-quoted-key-tag-failed-a-call.md) | A GLM call failed if its value quoted `<arg_key>` | mended |  |
| [W3282](w3282-a-value-that-quotes-a-call.md) | A call fails if its value, or the prose after it, quotes the format | open |  |
| [W421](w421-untyped-value-in-tags.md) | In the formats with tags, a value with no type may change its type | a limit |  |
| [W422](w422-guidance-replaces-a-value.md) | Guidance replaces a value that the schema does not allow, and does not say so | mended |  |
| [W424](w424-early-gguf-is-known-by-its-sizes.md) | An early GGUF file gets DeepSeek's or Kimi's values for fields that it lacks | mended |  |
| [W367](w367-replace-moves-the-commit.md) | `relay model replace` by a Hub id with no revision took the newest commit | mended |  |
| [W370](w370-added-file-changes-tokens.md) | A file that was added to a model's folder changed its tokens at the next setting | mended |  |
| [W470](w470-second-resume-never-ended.md) | A chat that was resumed twice got an error in place of `length` | mended |  |
| [W471](w471-waiting-chat-never-ended.md) | A chat that waited for a new ring got an error in place of `length` | mended |  |
| [W380](w380-a-forgotten-answer-counts-again.md) | A resume counts again if its finished answer is older than the latest 200,000 | mended | yes |
| [W381](w381-an-abandoned-twin-is-not-billed.md) | An abandoned answer is not billed if an identical one is resumed | mended | yes |
| [W382](w382-a-resumes-reading-is-not-billed.md) | A resume's prompt, and the replay that checks it, are not billed | mended |  |
| [W480](w480-slip-goes-into-value.md) | A slip after a closing tag went into the value | mended |  |
| [W483](w483-nullable-takes-values-away.md) | `nullable` failed or replaced a valid answer | mended |  |
| [W484](w484-valid-format-refused.md) | Strings that their RFCs allow were changed or refused | mended |  |
| [W486](w486-harmony-marks-in-answer.md) | Harmony's marks reached the answer | mended |  |
| [W487](w487-history-gains-a-call.md) | A past turn gained a call in the prompt | mended |  |
| [W490](w490-gateways-disagree-after-an-upgrade.md) | A gateway that is upgraded later has other totals than the first | mended |  |
| [W491](w491-an-empty-resume-counted-again.md) | A resume with no token counted again | mended |  |
| [W492](w492-a-resume-behind-many-alike.md) | A resume counted again if 32 shorter requests of its prompt came between | mended |  |
| [W493](w493-identical-streams-that-break-twice.md) | Identical streams that each break twice are billed too much | mended |  |
| [W521](w521-long-answers-passed-the-limit.md) | Long answers passed a limit on tokens by up to twice | mended |  |
| [W570](w570-an-ended-stream-held-its-place.md) | A stream that had ended held its place at a lost core | mended |  |
| [W602](w602-a-move-drops-the-override.md) | Moving a model dropped `--override-generation-config` in silence | mended |  |
| [W612](w612-flags-for-a-removed-model.md) | Flags for a removed model did nothing, in silence | mended |  |
| [W621](w621-half-a-failed-setting-is-inherited.md) | Half of a `relay config set` held, though it exited 1 | mended |  |
| [W622](w622-a-failed-setting-holds-on-a-full-disk.md) | On a full disk, `relay config set` failed and yet held | mended |  |
| [W585](w585-raw-line-break-cut-a-string.md) | A raw line break or an unknown escape cut or changed a guided string | mended |  |
| [W586](w586-quote-before-a-comma.md) | A guided string was cut at a bare quote that a comma, a colon or a bracket followed | mended |  |
| [W587](w587-late-result-was-another-calls.md) | A late or stray result was shown as another call's | mended |  |
| [W588](w588-resumed-response-lost-scores.md) | A resumed Response lost the log-probabilities of held text | mended |  |
| [W589](w589-own-client-miscounted-a-prediction.md) | Relay's own client called every predicted token rejected | mended |  |
| [W662](w662-resume-took-a-shorter-requests-prompt.md) | A `resume` by tokens alone went on from the uncut prompt of a shorter request | mended |  |
| [W640](w640-text-after-a-single-call-was-dropped.md) | With `parallel_tool_calls: false`, the text after the call was dropped | mended |  |
| [W641](w641-two-thoughts-ran-together.md) | Two thoughts in Harmony ran together | mended |  |
| [W660](w660-the-id-of-a-failed-resume.md) | An answer counted twice if it was resumed under the id of a failed resume | mended |  |
| [W663](w663-a-woken-core-freed-a-place.md) | A core that woke freed the place of a stream that ran elsewhere | mended |  |
| [W665](w665-two-unread-endings.md) | An answer that was finished twice, unread, counted again at its next resume | mended |  |
| [W670](w670-stale-front-during-a-blip.md) | A front with stale orders used a replaced model while that ring was down | mended |  |
| [W680](w680-flags-go-to-another-model.md) | The flags of `relay serve` went to another model than they named | mended |  |
| [W682](w682-an-override-cannot-be-dropped.md) | An override that had moved with its model could not be dropped | mended |  |
| [W684](w684-new-model-behind-an-old-link.md) | A new model was taken for a known one, if a link that had been served now led to it | mended |  |
| [W686](w686-flag-dropped-with-damaged-weights.md) | While MODEL's weights were damaged, a changed flag was dropped and not named | mended |  |
| [W700](w700-a-slow-arbiter-was-taken-for-lost.md) | On busy machines a tenant had three times its streams, with no gateway lost | mended | yes |
| [W720](w720-own-value-was-lengthened.md) | A model's own `"delete"` became the listed `"delete_all"` unreported. Since 0.7 it may again, and `steered` says so | mended |  |
| [W760](w760-quote-and-line-break-cut-a-file.md) | A bare quote and then a raw line break cut a guided file | mended | yes |
| [W761](w761-broken-escape-changed-text.md) | A broken `\u` changed free text | mended |  |
| [W762](w762-number-cut-at-a-comma.md) | A number was cut at a comma or a leading zero | mended | yes |
| [W721](w721-cut-call-in-a-streamed-message.md) | A cut call stayed in a streamed Message | mended |  |
| [W722](w722-committed-had-unstreamed-arguments.md) | An error's `committed` had arguments that were never streamed | mended |  |
| [W804](w804-two-missed-endings.md) | An answer whose ending is missed twice at the same token counts again | mended | yes |
| [W763](w763-client-resumes-another-prompt.md) | Relay's own client resumed with another prompt | mended | yes |
| [W834](w834-spare-undoes-going-back.md) | A worker that was off undoes going back to 0.5 | mended | yes |
| [W845](w845-trailing-comma-invented-items.md) | A trailing comma made Relay invent an array's items | mended | yes |
| [W930](w930-triple-quote-cut-a-file.md) | A bare quote near the end of its line cut a guided file | mended |  |
| [W931](w931-items-invented-or-dropped.md) | A comment in an array had items invented, and a missing comma dropped some | mended | yes |
| [W2081](w2081-early-gemma-4-files-lost-their-first-token.md) | With an early GGUF file of Gemma 4, a completion's prompt lacked its first token | mended |  |
| [W932](w932-cut-call-is-repaired-and-run.md) | Qwen Code ran the first half of a command | mended | yes |
| [W1040](w1040-text-splits-a-call.md) | Text after a call split that call in two, behind LiteLLM | mended | yes |
| [W1051](w1051-lost-gateway-hides-going-back.md) | A gateway that was lost hid that the cluster had gone back | mended | yes |
| [W1030](w1030-lower-limit-ends-the-pace.md) | A changed limit took an open stream's pace off, or gave it the wrong one | mended | yes |
| [W1031](w1031-new-arbiter-forgot-the-minute.md) | A gateway that joined let a tenant's minute begin again | mended | yes |
| [W1070](w1070-charged-for-a-drains-tokens.md) | A drain charged a slowed stream's limit for all of its `max_tokens` | mended | yes |
| [W1041](w1041-later-members-dropped.md) | A comment or a missing comma dropped an object's later members | mended |  |
| [W1042](w1042-call-resumed-across-the-upgrade.md) | A call that is resumed across the upgrade from 0.5 has its start twice | mended |  |
| [W1080](w1080-other-slips-change-values.md) | Other slips in JSON still drop or invent values | mended | yes |
| [W1090](w1090-slips-that-look-like-an-ending.md) | A slip that looks like an ending still drops or invents values | mended |  |
| [W1400](w1400-adapter-was-ignored.md) | A folder with a LoRA adapter was served as its base model | mended |  |
| [W1700](w1700-an-8-bit-cache-was-advised-for-biased-keys.md) | Start-up advised an 8-bit KV cache for models that it may spoil | mended | yes |
| [W3007](w3007-https-cut-a-slow-reader.md) | Over HTTPS, a slow reader's reply was cut with no error | mended | yes |
| [W3008](w3008-ctrl-c-cut-a-lagging-stream.md) | Ctrl-C cut a lagging stream with no ending | mended | yes |
| [W3009](w3009-killed-front-billed-a-backlog.md) | A killed front billed a slow reader for its whole answer | mended | yes |
| [W3010](w3010-long-names-were-merged.md) | Long `user_id`s shared a tenant | mended | yes |
| [W2100](w2100-text-kept-an-early-fingerprint.md) | A stream that waited for its first ring had the wrong fingerprint on most of its text | mended |  |
| [W3220](w3220-an-echo-met-no-limit.md) | `echo` with `max_tokens: 0` was billed, but met no limit | mended | yes |
| [W3285](w3285-a-key-update-broke-a-lagging-reply.md) | A client's TLS key updates broke a reply that lagged | mended | yes |
| [W3286](w3286-a-next-request-reset-a-reply.md) | A pipelined request made the kernel drop a slow reader's last bytes | mended | yes |
| [W3287](w3287-a-drain-left-its-last-bytes-in-the-kernel.md) | After SIGTERM, a container's network took a slow reader's last bytes with it | mended | yes |
| [W3270](w3270-no-answer-after-a-result.md) | With thinking on, SmolLM3 gave no answer after a tool's result | mended |  |
| [W2101](w2101-a-limit-set-again-missed-open-streams.md) | A limit that was lifted and set again missed open streams for up to ten seconds | mended |  |
| [W2120](w2120-biases-were-checked-only-at-start-up.md) | Only start-up kept large biases from the 8-bit KV cache | mended |  |
| [W3012](w3012-yarn-reached-layers-that-lack-it.md) | With YaRN, SmolLM3 and Gemma 3 were other models | mended | yes |
| [W3013](w3013-a-stored-adapter-was-served-as-its-base.md) | A model with an adapter that 0.6 had stored was still served as its base | mended | yes |
| [W3290](w3290-a-lost-gateway-left-an-adapters-base-in-service.md) | Without the gateway that was given it, an adapter's base was still served | a limit |  |
| [W2301](w2301-a-trial-shape-was-kept-as-the-usual-tile.md) | An experiment could leave a tile of another shape where a server would load it | mended |  |
| [W3006](w3006-short-total-beside-a-front.md) | A total was called whole while a front held counts | mended | yes |
| [W3010](w3010-nul-in-a-name-billed-twice.md) | A `user` with U+0000 was billed twice | mended | yes |
| [W3210](w3210-migrated-total-depended-on-order.md) | A total of 0.6's usage depended on the order in which its copies met | mended |  |
| [H1](h1-large-request-starves.md) | A large request got no token and no error for as long as smaller ones kept coming | mended | yes |
| [H2](h2-unequal-machines.md) | With unequal machines a ring never formed, or never healed | mended | yes |
| [H3](h3-forgetful-etcd.md) | An old or slow etcd stopped a sound ring, and a gateway that was cut off founded a second etcd | mended | yes |
| [H4](h4-grammar-kills-stage.md) | One request with a 6 KB grammar killed a stage again and again | mended | yes |
| [H5](h5-scored-prompt-freezes-gateway.md) | The gateway froze for everyone when a prompt being scored no longer fitted | mended | yes |
| [H6](h6-stage-given-to-a-worse-machine.md) | A working stage was given to a machine that was still loading, or too small | mended | yes |
| [H7](h7-spare-passes-its-memory.md) | A small spare took 2.4 times its `--memory-gb`, and streams stalled on the mended ring | mended | yes |
| [H8](h8-crash-loops-of-models-and-drafters.md) | A drafter that could not be built, or a model that should have been refused, crashed nodes for ever | mended | yes |
| [H8](h8-stale-files.md) | A file that was deleted from the model's folder stayed on its joiners | mended |  |
| [H9](h9-gateways-moved.md) | Gateways that had all changed address never met again | mended | yes |
| [H10](h10-rings-left-unmended.md) | Rings that were not mended, or were wrongly counted as sound | mended | yes |
| [H11](h11-needless-repairs.md) | Sound stages were replaced again and again | mended | yes |
| [H12](h12-waits-after-a-fault.md) | Chats stalled long after the ring was mended, a probe was barred, and streams ended while a replacement loaded | mended | yes |
| [H13](h13-link-stays-on-udp.md) | A link stayed for 20 s on UDP that had stopped | mended | yes |
| [H14](h14-large-store-trips-watchdog.md) | A worker that restarted on a store of 500 GB was stopped by its own watchdog | mended | yes |
| [H15](h15-eight-seeds.md) | Eight of the simulator's seeds failed, and the rest could not have seen a starved request | mended | yes |
| [H16](h16-another-rings-number.md) | A first stage that reported another ring's number brought the gateway down | mended |  |
| [H16](h16-chats-behind-dear-prompts.md) | Prompts of just under 2,048 tokens kept chats waiting | mended |  |
| [H16](h16-clock-ahead.md) | A worker whose clock was 11 days ahead ran out of descriptors | mended |  |
| [H16](h16-gpt-oss-past-calls.md) | A gpt-oss conversation with 900 past calls was refused as too costly | mended |  |
| [H16](h16-hybrids-deep-rebuild.md) | After lost windows, a hybrid's stages ran thousands of rows outside every budget | mended |  |
| [H16](h16-renewals-stop.md) | Certificates were no longer renewed, with one gateway gone and the others restarted | mended |  |
| [H17](h17-keys-and-no-home.md) | With keys and no home to write in, `relay up` ended its healthy cluster | mended | yes |
| [H17](h17-traceback-on-debian.md) | On Debian's Python, a removed machine ended in a traceback | mended |  |
| [H18](h18-stopping-every-gateway.md) | SIGTERM to every gateway's machine at once took ten minutes | mended |  |
| [H19](h19-retrial-crashes-gateway.md) | A client that gave up in three outages crashed the gateway | mended |  |
| [H20](h20-answered-probe-barred.md) | A request that a stop ended early was barred, though it was answered again and again | mended | yes |
| [H21](h21-valid-tool-refused.md) | A valid tool that was not strict got a 400 once a call was forced | mended | yes |
| [H22](h22-restart-on-a-full-disk.md) | A machine could not restart on a full disk | mended | yes |
| [H23](h23-long-json-stalls.md) | Long JSON answers stalled, and could not be resumed | **partly mended** | yes |
| [H24](h24-dead-gateway-comes-back.md) | A dead gateway's name came back when its successor moved, and closed every gateway | mended | yes |
| [H25](h25-gateways-keep-their-etcd.md) | Joined gateways never followed a change of `--etcd` | mended | yes |
| [H26](h26-tenants-shut-out-of-grammars.md) | The tenants that came first in a step took all of its time for grammars | mended | yes |
| [H27](h27-cache-sets-the-context.md) | Three rules went by the model's context, where the KV cache was smaller | mended | yes |
| [H28](h28-flood-keeps-others-out.md) | One tenant's flood of long answers kept other tenants from starting | mended |  |
| [H29](h29-refused-job-keeps-its-case.md) | A job that was refused for its tenant's bar could keep every suspect waiting | mended |  |
| [H30](h30-spare-without-grammars.md) | A failover could give a ring's end to a machine with no memory for grammars | mended |  |
| [H31](h31-schemas-overfill-a-helper.md) | Ordinary JSON streams overfilled a small worker's grammar helper, again and again | **partly mended** | yes |
| [H32](h32-two-clusters-one-etcd.md) | A second cluster on the same `--etcd` took the serving one down | mended | yes |
| [H33](h33-leaderless-member.md) | A gateway never left a member of the operator's etcd that had no leader | mended | yes |
| [H34](h34-plans-outlive-settings.md) | With `--etcd`, a change of `--stages` was ignored | mended | yes |
| [H35](h35-watches-on-a-dead-member.md) | Losing one member of the operator's etcd left every node blind for two minutes | mended | yes |
| [H36](h36-fetch-of-a-withdrawn-model.md) | Correcting a change of model took the cluster down for ten minutes | mended | yes |
| [H37](h37-workers-ahead-of-gateways.md) | If `serve`'s machine was lost while the other gateways fetched a new model, neither model was served again | mended | yes |
| [H38](h38-deleted-files-not-fetched.md) | Fetched files that were deleted under a joiner were never fetched again | mended | yes |
| [H39](h39-stalled-output.md) | A stalled reader of `relay serve`'s output stopped all repairs | mended | yes |
| [H40](h40-network-later-than-machine.md) | A machine whose network came up late kept the address 127.0.0.1 | mended | yes |
| [H41](h41-drafter-on-a-full-disk.md) | A new drafter kept a machine with a full disk from restarting | mended | yes |
| [H42](h42-damaged-copy-closes-all.md) | After a power cut, one gateway's damaged copy of the model kept every gateway closed | mended | yes |
| [H43](h43-scores-were-not-priced.md) | Scored prompts stopped a ring of one stage for everyone | mended | yes |
| [H44](h44-naming-a-crowd.md) | A gateway that heard of a large roster answered nobody while it printed the names | mended |  |
| [H45](h45-abandoned-fetch-goes-on.md) | A returning gateway's abandoned fetch went on beside the next | mended |  |
| [H46](h46-serve-moves-to-loopback.md) | After a change to `--stages 1`, the other machines could not follow `serve` | mended | yes |
| [H47](h47-picture-ends-a-session.md) | One picture in a history ended an agent's session | mended |  |
| [H48](h48-valid-requests-refused.md) | Requests that the vendors' schemas allow were refused | mended |  |
| [H53](h53-calls-in-one-tag.md) | Several whole calls inside one tag were a 500 | mended |  |
| [H65](h65-unmetered-schemas.md) | A schema could stop a stage for 13 s | mended |  |
| [H66](h66-recognizer-memory.md) | An object of 4,000 keys took 330 MB of a stage | mended |  |
| [H67](h67-schemas-newly-refused.md) | Schemas that 0.4.0 served got a 400 | mended |  |
| [H68](h68-resume-into-a-last-trial.md) | An answer that had filled the context got a 400 when it was resumed | mended |  |
| [H69](h69-catching-up-in-one-piece.md) | A stage followed up to 4,096 costly tokens without a pause | mended |  |
| [H56](h56-reset-ends-the-agent.md) | Interrupting one gateway ended its agent, and all of `relay up` | mended |  |
| [H57](h57-more-logprobs-than-tokens.md) | A commit with more log-probabilities than tokens failed its request with a traceback | mended |  |
| [H75](h75-resume-needs-a-fingerprint.md) | A stream whose prompt was cut to a small cache cannot be resumed by its tokens alone | mended |  |
| [H90](h90-front-drops-its-own-links.md) | Large grammars made a front drop every link, and ended other tenants' streams | mended |  |
| [H100](h100-drain-stopped-the-service.md) | `relay drain` could stop the service | mended |  |
| [H101](h101-idle-pages-fill-a-container.md) | Workers that shared a container could fill it with idle pages | mended |  |
| [H85](h85-tokens-on-trial-taken-for-harm.md) | A harmless stream whose tokens were on trial ended as `harmful` | mended |  |
| [H170](h170-front-exits-after-a-power-cut.md) | A front that started before its gateways had caught up exited for good | mended |  |
| [H171](h171-request-as-a-front-ends.md) | A request that came just after SIGINT got no answer | mended |  |
| [H192](h192-one-models-files-held-up-all.md) | One model's lost files kept the API closed for every model | mended |  |
| [H202](h202-damage-that-no-core-met.md) | One damaged page stopped `relay usage` on a gateway for good | mended |  |
| [H203](h203-hang-up-kept-its-place.md) | After a hang-up, a tenant was refused though it had no stream open | mended |  |
| [H204](h204-endless-users.md) | Without keys, each new `user` took room on every gateway for ever | mended |  |
| [H196](h196-awaiting-too-few-machines.md) | A change that could not work kept the service down while it awaited a machine | mended |  |
| [H172](h172-names-collide-at-scale.md) | In a large cluster a joiner was refused, since its name was taken | mended |  |
| [H304](h304-two-commands-at-once.md) | Two drains at once left no gateway, and two removals no model | mended | yes |
| [H320](h320-innocent-requests-are-blamed.md) | After a few failures in a row, innocent requests were blamed | mended |  |
| [H323](h323-stage-stays-on-a-small-spare.md) | A stage went to, or stayed on, a spare that failed its streams | mended | yes |
| [H324](h324-a-copy-evicts-its-original.md) | A copy of a worker's disk put the original out of the cluster | mended |  |
| [H326](h326-haproxy-keeps-abandoned-requests.md) | Behind `deploy/haproxy.cfg`, a hang-up freed nothing | mended | yes |
| [H327](h327-no-alert-for-one-model.md) | One of two models was down, and no alert fired | mended |  |
| [H328](h328-etcd-was-not-named.md) | An `ETCD_*` variable stopped the cluster, and etcd's troubles were blamed on others | mended |  |
| [H300](h300-gateway-without-the-spec.md) | A gateway that had missed a change served nothing if no other was left | mended |  |
| [H301](h301-deleted-model-stops-reboot.md) | Deleting a replaced model stopped the next reboot, and every join | mended |  |
| [H302](h302-edited-template-stops-service.md) | After an edit of the template, a core's restart stopped the service | mended |  |
| [H303](h303-api-closed-after-scaling-in.md) | After scaling in, the API stayed closed at the next reboot | mended |  |
| [H305](h305-changes-that-do-not-end.md) | `relay model cancel` left 503s, and `replace` could wait without end | mended |  |
| [H306](h306-stage-lost-after-the-switch.md) | A stage that was lost just after a switch gave 503s | mended | yes |
| [H307](h307-rings-of-each-cell.md) | `rings` was applied to each cell, and an added model never got a second ring | mended |  |
| [H310](h310-carried-streams-were-admitted-again.md) | A core's loss failed streams that a front carried | mended | yes |
| [H311](h311-trial-on-the-smaller-ring.md) | With no fault, a stream ended `cache_too_small` on the smaller of two rings | mended |  |
| [H312](h312-patterns-read-twice.md) | Patterns were read in two dialects, and a `$ref` to `Page[Item]` was refused | mended | yes |
| [H313](h313-prose-after-an-unclosed-call.md) | A whole call without its closing tag was a 500 before a backtick or a digit | mended | yes |
| [H314](h314-tool-runner-was-refused.md) | The `tool_runner` of Anthropic's SDK got a 400 at its first request | mended |  |
| [H321](h321-own-client-starved-or-retried.md) | Relay's own client starved in a queue, and retried final errors | mended | yes |
| [H322](h322-choices-waited-behind-each-other.md) | An idle cluster refused a request whose choices waited behind each other | mended |  |
| [H325](h325-silence-after-the-last-token.md) | A stream had no keep-alive for 15 s after its last token | mended |  |
| [H330](h330-what-others-defaults-do.md) | What systemd, the proxies, the SDKs and `fsync` do by default | mended |  |
| [H351](h351-restarted-worker-fetched-other-layers.md) | A restarted worker fetched layers that were not its own | mended |  |
| [H365](h365-a-word-that-is-always-a-control-token.md) | A message with a word that is always a control token gets a 400 | mended |  |
| [H369](h369-three-small-breaches.md) | A failed reply lacked its log-probabilities, two tracebacks, and too many bytes of headers | mended |  |
| [H376](h376-drain-beside-a-stopping-gateway.md) | `relay drain` took the last gateway that served, if the other had had SIGTERM | mended |  |
| [H392](h392-unread-whole-reply-is-cut.md) | A whole reply that was still being read when its front had to exit had no ending | mended | yes |
| [H414](h414-each-cell-convicts-alone.md) | One harmful job kills stages in several cells | **open** |  |
| [H423](h423-slow-grammars-undid-each-other.md) | Two streams with slow grammars undid each other's work for ever | mended |  |
| [H430](h430-overflow-blamed-on-the-worker.md) | A prompt on which the model overflowed ended its worker, four times | mended |  |
| [H472](h472-haproxy-turned-to-a-hung-front.md) | With no front healthy, HAProxy sent requests to one that hung | mended |  |
| [H352](h352-full-disk-misses-orders.md) | Nodes on a full disk learned of no new gateway or setting | mended |  |
| [H353](h353-full-front-holds-up-a-change.md) | A front on a full disk served a replaced model, and held the command up | **partly mended** |  |
| [H356](h356-model-waits-for-a-full-spare.md) | A model that had lost its only machine waited for a spare with a full disk | mended |  |
| [H373](h373-busy-port-moved-the-registrar.md) | A busy port moved the only gateway's registrar for good | mended |  |
| [H374](h374-removed-workers-folder-shadowed-another.md) | A removed worker's folder kept its neighbour from starting | mended |  |
| [H375](h375-damaged-small-file-stopped-a-machine.md) | A small damaged file stopped a machine, with a traceback | mended | yes |
| [H463](h463-timeout-of-zero-was-taken.md) | `stall-s=0` was taken, and failed every request | mended |  |
| [H474](h474-client-retried-an-older-gateways-error.md) | The client retried a final error from a gateway of 0.5 | mended |  |
| [H394](h394-a-long-wait-was-called-a-stall.md) | A request that had only waited its turn ended `stalled` | mended |  |
| [H473](h473-carried-stream-did-not-ask-for-room.md) | A carried stream failed beside a spare that could hold it | mended |  |
| [H329](h329-overload-feeds-itself.md) | An overload of the gateways' agents feeds itself | mended |  |
| [H481](h481-code-after-call-fails-it.md) | A block of code after a call failed the call | mended |  |
| [H482](h482-named-draft-dropped.md) | One newer keyword switched off the draft that a schema named | mended |  |
| [H485](h485-prose-after-forced-call.md) | A forced call in tags fails if long prose would follow it | **open** |  |
| [H488](h488-anchors-make-check-backtrack.md) | `\A` and `\z` made the final check backtrack | mended |  |
| [H494](h494-removal-failed-at-an-old-gateway.md) | `relay remove` failed if a gateway of 0.5 was the one to answer | mended |  |
| [H495](h495-whole-totals-were-called-short.md) | Whole totals were called short while a gateway's disk was full | mended |  |
| [H514](h514-damaged-identity-stopped-every-gateway.md) | One gateway's damaged `identity.json` kept all from serving after they had restarted | mended |  |
| [H520](h520-a-request-outran-its-hang-up.md) | A tenant with no open stream got a 429 if it asked again at once | mended |  |
| [H601](h601-restore-after-a-move.md) | A gateway that was restored from before a model moved did not start | mended |  |
| [H605](h605-removed-copy-takes-the-link.md) | Deleting a removed copy of a model took the weights from the original | mended |  |
| [H609](h609-serve-forgets-an-adopted-model.md) | Deleting a replaced model stopped a reboot, if it had once been added by command | mended |  |
| [H611](h611-one-lost-model-stops-the-other.md) | Losing the weights of one of two models stopped the only gateway | mended |  |
| [H613](h613-unconfirmed-change-stops-a-reboot.md) | A replacement that was never confirmed stopped a reboot | mended |  |
| [H614](h614-restore-needs-a-deleted-draft-model.md) | A restore needed a draft model that had been deleted | mended |  |
| [H331](h331-front-keeps-finished-requests.md) | A front's memory grew with the requests that it had served | mended |  |
| [H530](h530-long-scored-response-is-too-large.md) | A Response with 20 rivals for each token ends `reply_too_large` after about 9,000 tokens | **open** |  |
| [H531](h531-impossible-uri-got-a-500.md) | A required `uri` that no listed value fits got a 500, and not a 400 | mended |  |
| [H532](h532-large-gbnf-is-too-costly.md) | A valid GBNF grammar that recurs and lists thousands of names is `too_costly` | **open** |  |
| [H540](h540-one-machine-cannot-fetch.md) | A change that one machine cannot fetch stops the only ring for seven minutes | mended |  |
| [H541](h541-stage-lost-in-a-change.md) | A stage that is lost during a change of model may have no spare | mended | yes |
| [H542](h542-old-disk-restarts-every-worker.md) | A gateway that returned on a disk of 0.3 or 0.4 made every worker restart twice | mended |  |
| [H543](h543-interrupted-hub-update.md) | After an interrupted update from the Hub, an offline start failed | mended |  |
| [H544](h544-front-keeps-old-arithmetic.md) | A front uses no core once every core's arithmetic has changed | mended |  |
| [H545](h545-two-slow-stages.md) | Two slow stages both stay, and one gateway's bad path replaces a sound one | **partly mended** |  |
| [H546](h546-tight-fit-is-missed.md) | Many unlike machines that only just hold the model may form no ring | **partly mended** |  |
| [H547](h547-unnamed-sites-found-no-cell.md) | Machines at sites that `--sites` does not name never found a cell | mended |  |
| [H548](h548-replacement-never-loads.md) | A replacement that never finishes loading keeps its stage from a sound spare | mended | yes |
| [H549](h549-gateways-restart-on-full-disks.md) | If most gateways restart on full disks, no ring is formed or mended | **partly mended** | yes |
| [H590](h590-built-in-calls-opened-invalid.md) | A streamed call of a built-in tool opened with an invalid item | mended |  |
| [H592](h592-valid-file-and-choice-refused.md) | A file with a whole `<parameter name=...>` element failed under MiniMax, and a `choice` with DEL got a 400 | mended |  |
| [H593](h593-plain-enum-failed.md) | An `enum` of labels such as `technical_support` failed with small models | mended |  |
| [H591](h591-own-client-gave-up-at-another-edition.md) | Relay's own client gave a stream up at a gateway of another edition | mended |  |
| [H661](h661-shorter-request-failed-a-resume.md) | An earlier, shorter request made a resumed chat end `cache_too_small` | mended |  |
| [H642](h642-resume-on-a-small-cache-was-final.md) | A resume after `cache_too_small` got a final 400 | mended |  |
| [H650](h650-new-accounts-were-locked.md) | A new file of accounts could fail to open, with "database is locked" | mended |  |
| [H664](h664-checked-resume-was-admitted-twice.md) | A `resume` by tokens alone was admitted again after its check | mended |  |
| [H666](h666-resume-outran-its-line.md) | A chat that was resumed at once on another gateway ended `cache_too_small` | mended |  |
| [H571](h571-setting-waits-for-a-long-stream.md) | On a lone ring, one long stream made a change of setting fail new requests | mended |  |
| [H667](h667-removing-a-draining-gateway.md) | Removing a gateway that was draining failed, though its usage was copied | mended |  |
| [H671](h671-large-hello-is-reset.md) | A TLS caller whose hello was over 2,048 bytes was often reset | mended |  |
| [H685](h685-overwritten-copy-breaks-the-original.md) | Overwriting a served copy of a model took the weights from the original | mended |  |
| [H750](h750-abandoned-jobs-held-pages.md) | Jobs that were abandoned at a failure held pages for minutes | mended |  |
| [H710](h710-going-back-serves-nothing.md) | Going back to 0.5 after a change of settings served nothing | mended |  |
| [H781](h781-distill-knew-only-the-oldest-model.md) | `relay distill --url` refused every model but the oldest | mended |  |
| [H802](h802-spare-on-a-full-disk-crashed.md) | A spare on a full disk crashed over and over | mended | yes |
| [H733](h733-true-report-counted-as-deafness.md) | A stage that had reported a real death was taken for deaf at its next report | mended |  |
| [H734](h734-late-step-of-a-change.md) | A gateway that was paused in a change could turn to a pool that had been given up | **partly mended** |  |
| [H735](h735-agent-holds-every-hang-up.md) | A gateway's agent held every hang-up of the last days in memory | mended | yes |
| [H736](h736-nginx-and-a-paused-front.md) | Nginx goes on giving requests to a front that is paused | mended | yes |
| [H752](h752-damaged-weights-of-a-commands-model.md) | A new flag proposed damaged weights of a model that a command chose | mended | yes |
| [H751](h751-waiting-behind-every-turn.md) | A request waited for as long as its tenant's long stream kept being preempted | mended |  |
| [H764](h764-resume-waits-for-an-empty-pool.md) | A resume waited for a replaced model that had no machine left | mended |  |
| [H800](h800-smaller-cache-fails-a-stream.md) | A smaller KV cache on the only ring failed an open stream | mended | yes |
| [H801](h801-setting-with-a-workers-full-disk.md) | A setting stopped the only ring if a worker's disk was full | mended |  |
| [H832](h832-distill-took-the-first-name.md) | `relay distill --url` gave up at the first name that had those weights | mended |  |
| [H765](h765-effort-none-and-half-a-character.md) | A switch for thinking that was off lost, and the client raised for half a character | mended |  |
| [H820](h820-nginx-repeats-a-delete.md) | Nginx sent an operator's `DELETE` twice | mended | yes |
| [H821](h821-resume-with-no-token-gets-a-400.md) | A resume with no token yet got a final 400 on a smaller cache | mended | yes |
| [H822](h822-clients-error-shows-its-key.md) | The client's error showed a key that ended with a line break | mended | yes |
| [H823](h823-props-of-an-unknown-model.md) | `/props` and `/tokenizer_info` answered for a model that is not served | mended | yes |
| [H831](h831-resume-refused-while-the-old-model-finishes.md) | A resume was refused while its model was still finishing its streams | mended | yes |
| [H833](h833-finishing-stream-failed-with-its-core.md) | A stream that was finishing on a replaced model failed with its core | mended | yes |
| [H880](h880-stop-inside-a-number.md) | A stop string inside a bare number failed the request | mended | yes |
| [H941](h941-damage-spread-after-a-command-elsewhere.md) | A new flag proposed damaged weights, if another gateway had taken the command | mended | yes |
| [H970](h970-a-tag-was-taken-for-an-array.md) | A tag in brackets was taken for an array with a comment | mended | yes |
| [H920](h920-lost-process-ends-the-last-streams.md) | A lost core ended the streams that the only ring was finishing | mended | yes |
| [H921](h921-resume-waits-for-the-next-settings.md) | A resume went to a smaller KV cache, while the old ring could serve it | mended | yes |
| [H922](h922-old-pool-closes-under-a-long-stream.md) | A retiring pool closed, though a stream needed its larger KV cache | mended | yes |
| [H923](h923-lost-stage-ends-the-last-streams.md) | A lost stage ended the streams that the only ring was finishing | mended | yes |
| [H942](h942-given-up-change-keeps-the-only-ring.md) | A change that was given up kept the only ring's machines | mended | yes |
| [H943](h943-old-files-deleted-too-soon.md) | A worker deleted the last model's files while the change could still be given up | mended | yes |
| [H950](h950-change-ends-slowed-streams.md) | A change on the only ring ended the streams that a limit had slowed | mended | yes |
| [H940](h940-upgrade-takes-an-added-model-down.md) | An upgrade by the manual took an added model down | mended | yes |
| [H1032](h1032-a-drain-forgot-slowed-streams.md) | A drain forgot the streams that a limit had slowed | mended | yes |
| [H1033](h1033-a-slowed-stream-stalled-unseen.md) | A stream that got a token every second ended `stalled` | mended | yes |
| [H1035](h1035-a-spare-that-cannot-load-held-up-a-drain.md) | A spare that could not load held up a drain | mended | yes |
| [H1061](h1061-cancel-strands-waiting-requests.md) | Requests go on waiting for a change that was cancelled | **open** |  |
| [H1091](h1091-held-tokens-die-with-their-core.md) | A slowed stream's held tokens are lost with their core, once its model has no ring | **open** |  |
| [H1210](h1210-yarn-gave-no-context.md) | YaRN scaled the positions, and left the context as it was | mended |  |
| [H1211](h1211-gguf-folder-was-refused.md) | A folder with one GGUF model was refused for what lay beside it | mended |  |
| [H1212](h1212-another-name-was-refused.md) | Another name for a thing that Relay has was refused | mended |  |
| [H1213](h1213-odd-field-gave-a-python-error.md) | An optional, odd or unused field of a model gave a raw Python error | mended |  |
| [H1214](h1214-a-clone-was-not-named.md) | A cloned machine shared its original's name, and nothing said so | mended |  |
| [H1215](h1215-ipv6-was-not-reached.md) | Machines that have only IPv6 were not reached | mended |  |
| [H1216](h1216-cpu-quota-was-ignored.md) | A container's CPU quota did not limit the threads | mended |  |
| [H2082](h2082-nvidias-label-was-not-read.md) | NVIDIA's NVFP4 models were refused only after their download, and planned as BF16 | mended |  |
| [H2083](h2083-mistral-small-3-was-refused.md) | Folders of Mistral Small 3.1 and 3.2 were refused | mended |  |
| [H2084](h2084-plan-outgrew-a-small-machine.md) | `relay plan` could take more memory than its machine has | mended |  |
| [H1440](h1440-a-port-served-only-the-dead.md) | A busy agent's port served only callers that had left, and kept closed connections | mended |  |
| [H1701](h1701-a-template-for-one-turn-ended-distilling.md) | A chat template for single turns ended `relay distill` in mid-run | mended |  |
| [H1722](h1722-gateway-tried-last-behind-nat.md) | In a large pool behind NAT, a worker could not be reached for most of a minute after it started | mended |  |
| [H1743](h1743-first-fetch-found-no-gateway.md) | A worker could crash as it first fetched its layers | mended |  |
| [H1761](h1761-resumes-kept-out-quiet-callers.md) | At a full front, one key's resumes kept out quiet callers, and a long resume was refused | mended |  |
| [H1780](h1780-a-shrink-cut-a-long-stream.md) | A ring that shrank ended a long stream, though its machine was back in 15 s | mended |  |
| [H3047](h3047-haproxy-fed-a-paused-front.md) | `deploy/haproxy.cfg` gave a paused front requests for a minute | mended | yes |
| [H2102](h2102-long-gossip-never-arrived.md) | A gateway with a thin link and many keys could never catch up | mended |  |
| [H2260](h2260-four-promises-gained-exceptions.md) | Four promises gained exceptions in 0.7 | **open** |  |
| [H2300](h2300-a-second-ctrl-c-hung-relay-up.md) | A second Ctrl-C left `relay up` hanging, with its workers alive | mended |  |
| [H3020](h3020-a-lost-coordinator-freezes-the-rest.md) | One coordinator's crash or short pause froze every stream at every gateway | mended | yes |
| [H3021](h3021-running-streams-queue-again.md) | Running streams that lost their coordinator waited behind the whole queue, though the ring had pages to spare | mended | yes |
| [H3295](h3295-carried-streams-wait-for-pages.md) | On a ring that is short of pages, streams that lost their coordinator wait behind the whole queue | open |  |
| [H3296](h3296-preempted-streams-wait-for-pages.md) | With no fault, a preempted stream waits behind every other tenant's new request | open |  |
| [H3022](h3022-a-full-share-fails-running-streams.md) | A lost gateway failed the running streams of a tenant that had a full share at the next | mended | yes |
| [H3250](h3250-workers-that-share-a-core-stay-down.md) | Twelve workers that share one busy core can keep every ring down, with no fault | **open** |  |
| [S1](s1-imports-from-the-current-folder.md) | `relay serve .` ran Python files from the model's folder | mended | yes |
| [S2](s2-stranger-freezes-worker.md) | A stranger with no certificate froze any worker through its TCP port | mended | yes |
| [S3](s3-forged-turns.md) | A file that an agent read could speak as the user | mended | yes |
| [S4](s4-spare-floods.md) | A spare evicted a healthy stage and took its place, with 2 MB of UDP | mended | yes |
| [S4](s4-spare-poisons-versions.md) | One record from a spare stopped the cluster when etcd next started afresh | mended | yes |
| [S5](s5-echoed-fields.md) | One tenant's `metadata` filled a gateway's memory | mended | yes |
| [S6](s6-secrets-in-logs.md) | Tokens and API keys reached logs, and a stranger could fill them | mended | yes |
| [S7](s7-roster-outgrows-revocation.md) | A worker's token could enrol until nothing could be revoked or removed | mended | yes |
| [S8](s8-tenants-through-the-drafter.md) | One tenant could learn another's rare tokens, and find its vectors in stored pages | mended | yes |
| [S9](s9-removal-on-a-full-disk.md) | A machine with a full disk went on taking links from a removed one | mended | yes |
| [S10](s10-revoked-during-a-join.md) | A token admitted a machine for up to 4 s after its revocation | mended |  |
| [S11](s11-joined-gateway-serves-anyone.md) | A gateway that joined on loopback ignored the cluster's keys | mended | yes |
| [S12](s12-remark-taken-for-a-key.md) | The line `// old-key tenant` made `//` a valid key | mended | yes |
| [S13](s13-keys-in-the-clear.md) | API keys lay in the clear in four files of every gateway | mended | yes |
| [S22](s22-user-types-a-system-message.md) | A user could type a system message | mended |  |
| [S23](s23-one-device-one-cache.md) | People at one device shared a cache | mended |  |
| [S14](s14-hung-agent-keeps-a-key.md) | A gateway whose agent hung went on taking a revoked key, or no key | mended |  |
| [S15](s15-key-in-the-second-place.md) | A line with its key second made the first word a valid key | mended |  |
| [S16](s16-revocation-in-an-upgrade.md) | In an upgrade, a revocation was confirmed while the only serving gateway ignored it | mended |  |
| [S30](s30-weights-reach-a-front.md) | Weights that no layer reads reached a front | mended |  |
| [S31](s31-front-fills-a-core.md) | A front could fill a core's memory with questions | mended |  |
| [S300](s300-second-revoke-confirmed-nothing.md) | On a full disk, a second `relay keys revoke --not-in` exited 0, and the key worked after a restart | mended |  |
| [S301](s301-revoke-by-tenant-missed-a-key.md) | `relay keys revoke --tenant` exited 0, and missed a confirmed key | mended | yes |
| [S302](s302-piped-revocation-left-keys.md) | `relay keys revoke -` exited 0, and a key that it was given still worked | mended |  |
| [S304](s304-hung-agent-among-seven.md) | Among seven gateways, one whose agent hung went on taking a revoked key | mended |  |
| [S305](s305-a-title-became-a-key.md) | A title, a header row or a name before a UUID became a key | mended | yes |
| [S303](s303-scaled-out-gateway-opens-alone.md) | After scaling out, a gateway on an old disk opened alone and took a revoked key | mended |  |
| [S306](s306-costs-with-no-bound.md) | A front, a schema or a large body could cost more than its bound | mended |  |
| [S410](s410-old-copies-bring-keys-back.md) | A key that was deleted under 0.3 or 0.4 can come back from a copy of that time | a limit |  |
| [S411](s411-out-of-reach-of-every-witness.md) | A gateway that reaches no machine which knows of a revocation or a removal goes on without it | a limit |  |
| [S412](s412-half-written-at-the-start.md) | A keys file that is half written as its gateway starts gives a key half of its tenant's name | open |  |
| [S413](s413-short-keys-can-be-guessed.md) | A short imported key can be found from its digest | mended |  |
| [S378](s378-another-port-dropped-the-keys.md) | `relay serve` with another `--port` served anyone | mended |  |
| [S460](s460-own-key-goes-to-any-listener.md) | The local operator's key goes to whatever listens on the port | mended |  |
| [S461](s461-damaged-secret-gave-a-known-key.md) | An emptied `operator-secret` gave an operator's key that anyone could work out | mended |  |
| [S385](s385-a-front-can-misreport.md) | A front that is taken over can misreport usage | a limit |  |
| [S386](s386-a-grant-can-be-used-again.md) | A front that is taken over can run an admitted job again for a day | mended |  |
| [S511](s511-swapped-pair-with-a-marked-name.md) | `key-bank sk-…` made the tenant's name a key | mended |  |
| [S512](s512-forced-removal-needed-etcd.md) | `relay remove --force` of a running gateway was refused without etcd | mended |  |
| [S730](s730-keyless-flood-holds-up-tenants.md) | A caller with no key could hold up every tenant | a limit | yes |
| [S731](s731-reset-connections-fill-a-front.md) | Connections that were reset filled a front's memory | mended |  |
| [S732](s732-half-written-once-and-for-ever.md) | After a start on a half-written keys file, every later half line was a key | mended |  |
| [S1053](s1053-a-prefix-passed-for-part-of-a-key.md) | `relay keys revoke -` exited 0 for a key that grep or diff had given a prefix | mended | yes |
| [S1060](s1060-context-prefix-passed-for-a-key.md) | `relay keys revoke -` exited 0 for a key on one of grep's lines of context | mended | yes |
| [S1217](s1217-etcds-password-was-printed.md) | The password of an etcd that wants a login was printed, and that etcd was called silent | mended |  |
| [S2080](s2080-a-file-could-end-gemmas-string.md) | A client's text could end one of Gemma 4's strings | mended |  |
| [S1480](s1480-a-worker-undid-edits-of-the-keys.md) | A worker that saw an abandoned upgrade undid later edits of 0.3's keys | mended |  |
| [S1741](s1741-a-worker-was-sent-all-the-news-again.md) | A worker was sent all the plans as often as it asked | mended |  |
| [S1720](s1720-a-spare-ends-forwarded-links.md) | A spare could end a forwarded link that it did not carry, or keep one from opening | mended |  |
| [S1721](s1721-expired-certificate-as-a-control-server.md) | A folder with no control servers' authority took an expired worker's certificate for a control server's | mended |  |
| [F1](f1-lopsided-split.md) | A drafter's file made a ring of two lopsided | mended |  |
| [F2](f2-grammar-twice.md) | A JSON schema on one machine halved speculation's speed | mended | yes |
| [F3](f3-sibling-reads-again.md) | A sibling beside a small KV cache halved the speed | mended | yes |
| [F4](f4-hard-stream-pays.md) | A stream that gained nothing paid for the drafts of others | mended | yes |
| [F5](f5-memory-for-no-drafter.md) | Speculation took memory for a drafter that was not there | mended |  |
| [F6](f6-reading-is-not-priced.md) | Short answers after cached prompts were slower with a head or a sibling | mended | yes |
| [F7](f7-drafter-runs-for-nothing.md) | A middling drafter slowed a busy ring | mended | yes |
| [F8](f8-one-stage-overhead.md) | A small model on one stage was slower with speculation | mended | yes |
| [F9](f9-late-first-tokens-on-thin.md) | On `thin`, first tokens are sometimes much later with speculation | **partly mended** |  |
| [F12](f12-good-sibling-rested.md) | A good sibling was rested when many streams came at once | mended |  |
| [F13](f13-slow-after-a-rest.md) | A nearly full ring can stay slow after speculation has stopped | mended |  |
| [F160](f160-wire-too-short.md) | The floor held back streams that ran at 1.7 times off | mended |  |
| [F300](f300-under-the-floor.md) | Speculation falls under 0.95 of off | **partly mended** |  |
| [F301](f301-easy-streams-on-a-busy-ring.md) | On a busy ring, streams that accept well lose over half their speed beside those that do not | **open** |  |
| [F740](f740-small-batches-overfill-a-link.md) | On a thin link that prompts nearly fill, one draft could cost a tenth of the speed | mended |  |
| [F2121](f2121-a-loan-that-never-ended.md) | A stream that got no drafts kept its loan, and fell under the floor | mended |  |
| [F2123](f2123-hard-streams-beside-a-sibling.md) | Beside a sibling, a short hard answer misses the floor | **open** |  |
| [T1](t1-queue-bound.md) | `--max-queue-s` was wrong both ways | mended |  |
| [T2](t2-stored-pages-unused.md) | Stored pages were passed over, and a well-guessed answer was not cached | mended | yes |
| [T3](t3-hedges-in-waves.md) | With twins, a lost stage could cost more than a second | **partly mended** |  |
| [T4](t4-stage-lost-in-a-flood.md) | A stage lost in a flood stalled streams for up to a minute | mended |  |
| [T5](t5-held-text-is-silent.md) | In Messages and Responses, text that was held back stopped the keep-alive | mended | yes |
| [T5](t5-silent-before-refusal.md) | A live gateway was silent for 10 s, and then answered 503 | mended | yes |
| [T6](t6-suspects-wait.md) | A second fault during recovery stalled some of 300 streams for over 22 s | mended | yes |
| [T7](t7-pause-counted-as-queue.md) | A pause counted as waiting behind others, and ended requests | mended | yes |
| [T8](t8-own-prompt-counted.md) | An idle cluster refused `n` > 1 for ever if the prompt was slow to read | mended |  |
| [T9](t9-floods-that-were-not-seen.md) | Some floods were never seen as overload, so a lost stage stalled their streams for 21 s | mended | yes |
| [T10](t10-accepted-and-then-full.md) | In a flood, requests got a 200, waited 12 s and ended with `full` | mended | yes |
| [T11](t11-quiet-tenant-refused.md) | As a flood begins, a tenant that seldom asks can be refused | mended | yes |
| [T12](t12-windows-age-out.md) | With a windowed or hybrid model, the most used conversations were lost from a full store | mended | yes |
| [T13](t13-chunks-taken-for-lost.md) | Under a modelled cost, a long prompt's end was computed twice | mended | yes |
| [T14](t14-second-rewrite.md) | A hybrid's second rewrite in a row was computed from nothing | mended | yes |
| [T15](t15-samples-pass-their-share.md) | `relay distill` passed its share of the disk, filled it, and lost the run | mended | yes |
| [T16](t16-twins-left-together.md) | With no spare, twins did not take turns under SIGTERM | mended | yes |
| [T17](t17-homes-are-forgotten.md) | With several rings, a gateway's restart makes long conversations cold | mended | yes |
| [T18](t18-whole-replies-are-silent.md) | A long reply that is not streamed is not kept alive | mended |  |
| [T19](t19-one-ring-lifts-the-limit.md) | One ring with no limit for recovery lifted it on all | mended | yes |
| [T20](t20-held-to-the-reserve.md) | Beside one tenant's flood of long answers, another gets only a few streams at once | mended |  |
| [T21](t21-tokens-wait-behind-refusals.md) | One tenant's flood of requests with many choices held back every stream's tokens | mended | yes |
| [T22](t22-chats-wait-behind-a-large-prompt.md) | Where the KV cache is small, chats can wait over 15 s behind a large prompt | mended |  |
| [T23](t23-each-session-a-tenant.md) | Without keys, each Claude Code session computed its system prompt again | mended |  |
| [T24](t24-deaf-stage-falls-silent.md) | A city that heard nothing was replaced only after three seconds | mended |  |
| [T30](t30-cold-recovery-passes-its-bound.md) | With no partner, a very full ring recovers a little more slowly than promised | mended |  |
| [T31](t31-a-flood-of-strangers.md) | A flood of tenants that each ask once delays quiet and light tenants | mended |  |
| [T40](t40-partner-passed-over.md) | A partner with the pages was passed over, for a cut link that had healed | mended |  |
| [T41](t41-resumed-stream-preempted.md) | A recovered stream lost its pages to its own tenant's new request | mended |  |
| [T45](t45-turns-left-their-pages.md) | On starved cores, later turns left the ring that had their pages | mended |  |
| [T46](t46-home-after-a-false-alarm.md) | After a false alarm, a busy ring did not go home while any machine kept pausing | mended |  |
| [T47](t47-twins-stuck-across-cities.md) | Twins that were made of spares could stay spread over cities for good | mended |  |
| [T48](t48-twins-slower-than-spares.md) | Twins that were made of spares recovered from two losses later than spares would | mended |  |
| [T49](t49-small-cache-never-idle.md) | A busy ring kept a small machine's KV cache long after that machine had gone | mended |  |
| [T50](t50-two-losses-as-twins-form.md) | Two stages lost just as twins form stall streams for 3 s | mended |  |
| [T170](t170-carried-request-waits-afresh.md) | A queued request whose core was lost could wait over 30 s for its 200 | mended |  |
| [T393](t393-request-with-no-core-was-silent.md) | A request that no core would take was silent for over 25 s | mended |  |
| [T415](t415-no-share-of-the-draft-budget.md) | A tenant whose output is perfectly predictable takes most of the draft budget | mended |  |
| [T450](t450-hybrid-recomputes-from-its-last-state.md) | After a restart, a hybrid model's next turn computes all that follows its last saved state | **open** |  |
| [T304](t304-requests-served-after-sigterm.md) | New requests got a 200 after SIGTERM | mended |  |
| [T354](t354-drafter-ignored-after-a-setting.md) | A new drafter was never taken up after a `relay config set` on another gateway | mended |  |
| [T355](t355-distilled-drafter-loses-to-a-found-sibling.md) | A running ring keeps a found sibling over a newly distilled drafter | **open** |  |
| [T357](t357-worse-drafter-took-the-name.md) | The worse drafter got the name | mended |  |
| [T475](t475-drain-waited-for-an-idle-ring.md) | A drain to a smaller spare waited for an idle ring, though every stream fitted | mended |  |
| [T300](t300-a-ring-fills-slowly.md) | While a flood fills a ring, it makes 0.65 of its output tokens a second | **open** |  |
| [T301](t301-rolling-restart.md) | A quick rolling restart keeps less than 0.9 of the throughput | **open** |  |
| [T302](t302-stage-lost-in-a-flood-is-late.md) | A stage lost in a flood cost more than promised | mended |  |
| [T305](t305-the-other-of-two-cells.md) | When one of two cells is lost, the other keeps 0.54 of its speed for 2 s | **open** |  |
| [T560](t560-stall-limit-starts-afresh.md) | A stream's limits on waiting started afresh when its core was lost | mended |  |
| [T561](t561-metric-showed-half-the-work.md) | On a busy machine, `relay:stage_recompute_seconds` showed half the work | mended |  |
| [T562](t562-weights-under-one.md) | On a ring that was full of streams, a weight under 1 counted as 1 | mended |  |
| [T563](t563-short-conversations-leave-their-pages.md) | With several rings, a short conversation may be computed again | mended |  |
| [T564](t564-slower-repair-after-a-false-alarm.md) | After a false alarm, a lost stage is replaced later | **partly mended** |  |
| [T565](t565-straggler-with-only-smaller-spares.md) | A straggler that limits the context is kept if every spare is smaller | **open** |  |
| [T566](t566-chats-wait-out-a-slow-prefill.md) | Chats wait out the prefill of a prompt that needs nearly all of the KV cache | mended |  |
| [T567](t567-a-flood-of-new-names.md) | A flood of new names can have a quiet tenant refused | **open** |  |
| [T568](t568-late-refusals-on-full-cores.md) | On full cores, refusals came late | mended |  |
| [T303](t303-silent-during-a-trial.md) | Under a schema, a stream has no token for as long as a trial lasts | **open** |  |
| [T306](t306-exceptions-in-the-documents.md) | The documents gained exceptions to their promises | **partly mended** |  |
| [T569](t569-times-on-too-few-cores.md) | Where nodes wait for cores, promises of time are missed | **open** |  |
| [T711](t711-search-for-a-lost-model.md) | A gateway that had lost one model read all the others every few seconds | mended |  |
| [T782](t782-drafters-compared-on-one-sample.md) | A short run of `relay distill --url` took the name of a far better drafter | mended |  |
| [T701](t701-silence-after-a-resumes-check.md) | A stream could be silent for 10 s after its resume had been checked | mended |  |
| [T805](t805-blamed-partner-is-passed-over.md) | A partner with every page was passed over for 10 s after it had paused | mended | yes |
| [T3082](t3082-first-result-rewrote-the-prompt.md) | With SmolLM3, the first tool result rewrote the whole prompt | mended |  |
| [T846](t846-append-was-taken-for-a-cut-line.md) | A line that was appended to a keys file was taken for the end of a cut one | mended |  |
| [T900](t900-chats-behind-their-own-tenant.md) | Chats can wait over 15 s behind their own tenant's large request | **open** |  |
| [T901](t901-borrower-loses-its-turn.md) | A request that claimed lent pages can lose them within its 8 s | **open** |  |
| [T1740](t1740-a-reboot-forgot-the-plans.md) | A reboot of the gateway gave machines other layers than they held | mended |  |
| [T1742](t1742-a-dead-worker-is-listed-again.md) | A coordinator that wakes from a pause registers a dead worker again | mended |  |
| [T1680](t1680-a-tiny-cache-recomputes-prompts.md) | A ring with a tiny cache ran its queue's requests one at a time | mended |  |
| [T1681](t1681-begun-prompts-are-turned-away.md) | Under a flood from many tenants, prompts that have just begun are turned away | mended |  |
| [T1682](t1682-a-chat-beside-long-prompts-on-one-stage.md) | On one stage, a chat beside long prompts waits 3 ms longer than its bound | mended |  |
| [T1724](t1724-every-way-is-thin.md) | Where every way to a city is thin, links keep moving, and datagrams are slower than TCP | mended |  |
| [T1781](t1781-a-restarted-ring-came-back-short-and-cold.md) | After a power cut, a ring came back on its first machines alone, and cold | mended |  |
| [T1782](t1782-a-returning-machine-loaded-the-wrong-layers.md) | A machine that returned to a shrunken ring first fetched layers that it would not run | mended |  |
| [T1920](t1920-a-drafting-machine-idles-others.md) | A drafting machine that is taken early can idle many others | **open** |  |
| [T2140](t2140-recomputing-overruns-the-gap.md) | With no spare, a lost machine costs over 20 s once its streams take about 12 s to compute again | **open** |  |
| [T2141](t2141-a-short-pause-splits-a-busy-ring.md) | A pause of 2 s split a very busy ring that had no spare | mended |  |
| [T2210](t2210-starved-workers-leave-long-gaps.md) | Workers that all keep pausing leave gaps of over 30 s | **open** |  |
| [T2211](t2211-a-resume-by-tokens-alone-is-slow.md) | Where no drafts run, a resume by tokens alone takes as long as its tokens did | **open** |  |
| [T2230](t2230-an-exchange-overruns-its-gap.md) | When twins exchange machines, streams can wait over 2.5 s | **open** |  |
| [T2320](t2320-a-forwarded-stage-is-taken-for-dead.md) | A healthy stage that only dials out is replaced after an address changes, or as it goes home | **open** |  |
| [T2330](t2330-a-repair-waits-for-an-election.md) | A stage that is lost with a member of etcd can cost 8 s | **open** |  |
| [T2122](t2122-a-stopgap-grew-into-a-lone-ring.md) | A stopgap that was split again never became a twin | mended |  |
| [D1](d1-documents-that-were-wrong.md) | The documents said what was not so | mended |  |
| [D2](d2-small-faults-of-commands.md) | Small faults of the commands | mended |  |
| [D4](d4-version-and-samples.md) | An upgraded gateway called the others absent, and `relay distill` left its samples | mended |  |
| [D5](d5-three-small-faults.md) | An empty `--revoke` made a token, SIGHUP cut `relay up`'s streams, and old credentials for etcd stayed | mended | yes |
| [D6](d6-chat-cut-in-silence.md) | `relay chat` did not say that a limit had cut its reply | mended |  |
| [D7](d7-token-after-a-move.md) | The advice for when every gateway has moved worked only with `serve`'s token | mended |  |
| [D8](d8-needless-tracebacks.md) | Nodes logged tracebacks after ordinary faults | mended | yes |
| [D9](d9-waiting-gauge.md) | `vllm:num_requests_waiting` left out those that wait at the gateway | mended |  |
| [D10](d10-drafter-named-too-early.md) | Start-up named a drafter that was then dropped for memory | mended |  |
| [D11](d11-loopback-through-a-proxy.md) | With `http_proxy` set, commands could not reach a gateway on loopback | mended |  |
| [D12](d12-noise-at-start-up.md) | A first start filled its log, and told a newcomer to distil again | mended |  |
| [D20](d20-cache-without-a-listing.md) | Offline, a model was served without files that it may have had, and without a word | mended |  |
| [D15](d15-notices-about-keys.md) | A lost file of keys brought advice to revoke them all, and an empty one brought none | mended |  |
| [D194](d194-command-lost-with-a-pool.md) | A command by `--url`, just after a change, said that the gateway was lost | mended |  |
| [D195](d195-serving-before-it-served.md) | With no spare, a model was called serving before it was, and its command gave up | mended |  |
| [D300](d300-a-test-trusted-a-stale-view.md) | A test of fronts failed now and then | mended |  |
| [D301](d301-loosened-tests.md) | Fault tests had been loosened | mended |  |
| [D302](d302-tests-that-could-not-fail.md) | Some tests and checks could not fail | mended |  |
| [D620](d620-reruns-hide-a-read-of-discarded-slots.md) | The simulator hardly noticed a stage that read discarded slots | mended |  |
| [D303](d303-the-audit-saw-none-of-the-new-bugs.md) | The audit showed none of the bugs that were found in 0.5 | mended |  |
| [D623](d623-a-killed-process-kept-its-locks.md) | A test of damaged accounts failed now and then | mended |  |
| [D624](d624-a-name-was-asked-too-soon.md) | Tests asked for a machine's name before it had joined | mended |  |
| [D753](d753-healing-missed-a-late-drain.md) | The simulator's healing missed a worker that had yet to hear that it must drain | mended |  |
| [D881](d881-audit-took-an-early-quote-for-a-cost.md) | The audit took a string that the model closed too soon for a costly grammar's wrong ending | mended |  |
| [D933](d933-opencode-was-not-told-the-context.md) | The set-up of opencode did not give it the model's context | mended |  |
| [D1054](d1054-going-back-with-a-later-gateway.md) | The steps to go back left out a gateway that joined after the upgrade | mended |  |
| [D1062](d1062-the-pause-outlasts-stall-s.md) | One slowed stream held up a change, and with it every tenant | mended | yes |
| [D1762](d1762-notice-of-lost-usage-was-short.md) | The notice of lost usage left out open streams | mended |  |
| [D971](d971-two-tests-needed-a-fifth-of-a-core.md) | Two tests of a helper's limits needed a fifth of a core | mended |  |
| [D972](d972-two-tests-had-races.md) | Two tests had races | mended |  |
| [D1723](d1723-traceback-as-an-agent-stops.md) | A busy gateway's agent could log an `InvalidStateError` as it stopped | mended |  |
| [S3040](s3040-a-removal-had-one-road.md) | A removed front was still served by a gateway whose agent hung, or whose disk had no inodes | mended | yes |
| [S3041](s3041-a-removed-machine-stopped-repairs.md) | A removed machine could stop all repairs | mended | yes |
| [S3042](s3042-a-witness-spoke-too-late.md) | With a long roster, a restored gateway took a revoked key beside a worker that knew | mended | yes |
| [H3200](h3200-ctrl-c-left-a-lock-held.md) | Ctrl-C could hang `relay up`, or go unheeded | mended | yes |
| [W3201](w3201-a-short-ring-cut-prompts-and-refused-for-good.md) | While a machine was away, prompts were cut shorter, and good requests got a final 400 | mended | yes |
| [S3202](s3202-revoking-a-tenant-missed-the-file.md) | Revoking a tenant's keys missed those that only the keys file had | mended | yes |
| [L3203](l3203-the-last-release-could-open-the-folder.md) | 0.7 could open a state folder that 0.8 had used | mended | yes |
| [H3204](h3204-a-full-disk-froze-the-cells.md) | One gateway's full disk kept every cell from getting another gateway | mended |  |
| [H3205](h3205-the-sound-cell-was-emptied.md) | Removing the first cell's dead machines stopped the sound cell | mended |  |
| [H3206](h3206-the-last-serving-gateway-was-removed.md) | A removal took out the last gateway that served | mended | yes |
| [H3212](h3212-retired-front-spoiled-every-total.md) | A front that was retired at the upgrade made `--strict` fail for every earlier day | mended |  |
| [W3207](w3207-fewer-gateways-gave-a-short-total.md) | `relay up` with fewer gateways than before gave a short total | mended | yes |
| [W3043](w3043-two-rate-limiters-for-a-tenant.md) | A tenant can get twice its limits after a cut link, a hung agent or a removal | **open** |  |
| [S3024](s3024-revoked-keys-fill-the-room.md) | Callers with a revoked key get a good tenant refused | **open** |  |
| [H3023](h3023-a-surge-stops-all-answers.md) | At three times its capacity a front answers nobody, and running JSON answers fail | **open** |  |
| [H3025](h3025-clients-take-the-last-descriptor.md) | A front that is out of descriptors never finds its coordinator again | **open** |  |
| [H3026](h3026-small-holders-shrank-a-share.md) | Other tenants' tiny replies made one of 0.6 MB too large | mended |  |
| [T3027](t3027-a-status-comes-late.md) | A queued stream can wait 37 s for its status | **open** |  |
| [H3044](h3044-an-agent-syncs-on-its-loop.md) | A slow disk on the only gateway still stops repairs | **open** |  |
| [H3045](h3045-a-failed-start-ended-the-others.md) | An agent that could not restart one child ended the others | mended |  |
| [H3046](h3046-a-replacement-misses-a-cut-off-gateway.md) | A replacement fails the streams of a gateway that is cut off from the others | **open** |  |
| [D3048](d3048-a-replacement-asks-for-machines.md) | During a replacement on the only ring, the status tells operators to add machines | **open** |  |
| [H3060](h3060-no-trunk-to-the-gateway.md) | Workers behind NAT can be lost to a gateway for good | **open** |  |
| [H3061](h3061-no-link-opens-through-a-third-node.md) | No link opens through a third node for a worker that restarts, or past a small MTU | **open** |  |
| [H3062](h3062-a-ring-waited-for-layers-out-of-reach.md) | A ring was given up for one that could not fetch its layers | mended |  |
| [H3063](h3063-a-shrunken-ring-waits-for-company.md) | A ring that has shrunk to its gateway's machine never serves after a reboot | **open** |  |
| [H3064](h3064-a-shrink-fails-a-stream-that-fits.md) | A shrink fails a queued request, or cuts the cache for a draft model that is not used | **open** |  |
| [H3080](h3080-condas-python-lacked-a-name.md) | On conda's Python nothing was ever served | mended |  |
| [H3081](h3081-a-gateway-took-its-own-port.md) | With a `--node-port` from 24000 on, a gateway could take its own port and never serve | mended |  |
| [H3083](h3083-an-own-head-lowers-the-context.md) | A model's own head lowers its context, with no flag | **open** |  |
| [T3084](t3084-sampling-outlasts-its-time.md) | `relay distill --url` overruns its time on a slow ring, and trains for one step | **open** |  |
| [D3085](d3085-the-status-hides-why-a-drafter-is-unused.md) | The status does not say why a newly distilled drafter is passed over | **open** |  |
| [H3260](h3260-a-stopping-stage-refuses-everyone.md) | SIGTERM to a stage with no spare refuses new requests for as long as one stream lasts | **open** |  |
| [H3208](h3208-a-totals-memory-grows.md) | A total's memory grows with the requests that keep a row | open |  |
| [W3300](w3300-dropped-counts-left-no-gap.md) | A front that ended with unsaved counts left no gap | mended |  |
| [W3301](w3301-old-accounts-after-ctrl-c.md) | After Ctrl-C, an earlier copy of `accounts/` gave a total that was called whole | mended |  |
| [S3275](s3275-a-witness-called-dead-gateways-first.md) | A restored gateway took a revoked key while a worker that knew was calling dead gateways | mended |  |
| [T3276](t3276-every-revocation-read-the-keys-file.md) | Every revocation first parsed the whole keys file | mended |  |
| [H3291](h3291-a-silent-hub-kept-a-sound-model-refused.md) | A sound model was refused at an upgrade while the Hub was silent, and stayed so | a limit |  |
| [S3310](s3310-closing-connections-had-no-cap.md) | Callers with no key could keep a front busy with closing connections | mended |  |
| [W3311](w3311-a-drain-forgot-a-reply.md) | A drain forgot a reply once its client sent a next request | mended |  |
| [W3312](w3312-a-large-pipelined-request-cut-a-reply.md) | A pipelined request of over 32 KiB cut the reply before it | mended |  |
