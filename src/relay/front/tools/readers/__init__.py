"""A reader for each family of formats. They differ in where a call's name is, and in how its arguments look.

| module | a call |
|---|---|
| `objects` | one JSON object with its name inside: Hermes and Qwen, Llama 3, Mistral's list |
| `named` | a name between marks, and then JSON: DeepSeek, Kimi, Mistral |
| `tags` | a name, and each parameter between tags: Qwen3-Coder, GLM, MiniMax |
| `harmony` | a message whose header names it: gpt-oss |
"""
