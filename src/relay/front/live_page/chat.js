// A conversation with the model, and what a client of one's own would send.

const CHAT_TOKENS = 1000;

const conversation = [];
let currentReply = new AbortController();

function addTurn(role, content) {
  const turn = { role, content };
  const element = html("pre", { class: role }, content);
  conversation.push(turn);
  byId("conversation").append(element);
  return (text) => {
    turn.content += text;
    element.append(text);
    byId("conversation").scrollTop = byId("conversation").scrollHeight;
  };
}

async function chat(message) {
  currentReply.abort();
  const { signal } = (currentReply = new AbortController());
  addTurn("user", message);
  const request = { messages: structuredClone(conversation), max_tokens: CHAT_TOKENS, temperature: 0.7 };
  const extend = addTurn("assistant", "");
  const startedMs = performance.now();
  let tokens = 0;
  try {
    for await (const choice of stream("v1/chat/completions", request, signal)) {
      extend(choice.delta.content ?? "");
      tokens += choice.token_ids?.length ?? 0;
      byId("chat-note").value = `${tokens} tokens, ${((1000 * tokens) / (performance.now() - startedMs)).toFixed(1)} a second`;
      if (choice.finish_reason === "length") byId("chat-note").value += ". Cut off at the limit on length.";
    }
  } catch (error) {
    if (!signal.aborted) byId("chat-note").value = error.message;
  }
}

byId("chat").onsubmit = (event) => {
  event.preventDefault();
  chat(event.target.elements.message.value);
  event.target.elements.message.value = "";
};

byId("chat").onreset = () => {
  currentReply.abort();
  conversation.length = 0;
  byId("conversation").replaceChildren();
};

function showSnippet(model) {
  const key = sessionStorage.getItem(KEY_SLOT) ? "YOUR_KEY" : "none";
  byId("snippet").textContent = `from openai import OpenAI

client = OpenAI(base_url="${new URL("v1", location.href)}", api_key="${key}")
messages = [{"role": "user", "content": "Write a haiku about latency."}]
for chunk in client.chat.completions.create(
    model=${JSON.stringify(model)}, messages=messages, max_tokens=100, stream=True
):
    print(chunk.choices[0].delta.content or "", end="", flush=True)`;
}
