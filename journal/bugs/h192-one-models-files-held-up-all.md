# H192: One model's lost files kept the API closed for every model

State: mended. A gateway fetches a spec only if some gateway has it.

## How it showed

The only gateway served two models. The second's folder was deleted, and the machine rebooted. The first model's ring was up in 5 s, but the terminal still said `the gateway is starting` after 85 s.

## Cause

The front starts once each model is here or has failed. After a failure the agent falls back on the spec's last revision, and that tried to fetch the files from nobody, which is given up only after 300 s.

## Fix

The fall-back, like the first attempt, fails at once if there is no source.

## Test

`test_a_model_whose_files_have_gone_keeps_no_other_from_starting` in `tests/agent/test_models.py`.
