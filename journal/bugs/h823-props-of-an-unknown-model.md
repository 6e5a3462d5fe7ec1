# H823: `/props` and `/tokenizer_info` answered for a model that is not served

State: mended

## How it showed

An independent test of the clients found it. With one model, `?model=unknown` got that model's description, where `/health` and a cluster of several give a 404 (P236).

## Cause

With one model each route checks the name itself, and these two did not.

## Fix

They check it.

## Test

`test_the_only_model_is_not_described_under_anothers_name`, in `tests/gateway/test_valid_requests.py`.

## Cost

A program that sent a wrong name must correct it, or leave it out.
