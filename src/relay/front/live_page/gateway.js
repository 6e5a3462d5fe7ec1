// Talking to the gateway that served the page. An API key lasts as long as the tab.

const KEY_SLOT = "relay-api-key";
const POLL_TIMEOUT_MS = 3000;

async function call(path, options) {
  const key = sessionStorage.getItem(KEY_SLOT);
  const headers = { "Content-Type": "application/json", ...(key && { Authorization: `Bearer ${key}` }) };
  const response = await fetch(path, { ...options, headers });
  if (response.status === 401) askForKey();
  if (!response.ok) throw Object.assign(new Error((await response.json()).error.message), { status: response.status });
  return response;
}

function askForKey() {
  const dialog = byId("key-dialog");
  const form = dialog.querySelector("form");
  form.onsubmit = () => sessionStorage.setItem(KEY_SLOT, form.elements.key.value.trim());
  if (!dialog.open) dialog.showModal();
}

async function fetchJson(path) {
  return (await call(path, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })).json();
}

async function* stream(path, request, signal) {
  const body = JSON.stringify({ ...request, stream: true, return_token_ids: true });
  const response = await call(path, { method: "POST", body, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (;;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The stream was cut short.");
    const events = (unfinished + value).split("\n\n");
    unfinished = events.pop();
    for (const data of events.map((event) => event.slice("data: ".length))) {
      if (data === "[DONE]") return;
      const chunk = JSON.parse(data);
      if (chunk.error) throw new Error(chunk.error.message);
      yield chunk.choices[0];
    }
  }
}
