# W588: a resumed Response lost the log-probabilities of held text

State: mended.

## How it showed

An independent test of the clients stopped a server while a streamed Response held back the text after a call, and resumed it. The text joined, but had 246 of its 282 log-probabilities.

## Cause

Responses sends a score with the text that its token wrote. Held tokens are committed, so a resume passed over them, and their text later went out with no scores.

## Fix

A resumed Response that asks for scores has its held tokens generated again, by the replay that checks a resume with no fingerprint, and takes their scores from that.

## Test

`test_they_are_the_texts_whether_whole_streamed_or_resumed`, in `tests/gateway/test_response_logprobs.py`. It used to expect the loss. It now breaks the stream after each token, and demands that both parts add up.

## Cost

Such a resume first generates every token since the last text that was sent, which may be a whole thought or call. If those are not the model's own, it gets a 400. Other resumes are unchanged.
