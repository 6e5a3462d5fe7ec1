# Speculation on eight machines

**The question.** 300 chats with SmolLM2-1.7B fill 32 cores, so one host cannot say what speculation gains where there is room for drafts.
On eight machines of 8 cores in four cities, what does it gain at 300 streams, and what binds it? With a stage killed under those streams, are all exact, and what is the longest gap?
