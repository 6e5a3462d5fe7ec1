// For an admin key: today's usage by tenant, and the latest requests with their latencies.

const TENANTS_POLL_MS = 5000;
const SHOWN_TENANTS = 20;
const SHOWN_REQUESTS = 12;

const inSeconds = (value) => (value == null ? "–" : `${value.toFixed(2)} s`);

function fillTable(id, rows) {
  const cells = (row) => row.map((text) => html("td", {}, String(text)));
  byId(id).tBodies[0].replaceChildren(...rows.map((row) => html("tr", {}, ...cells(row))));
}

function showTenants(settings, usage) {
  const unset = { weight: 1, requests: 0, prompt: 0, output: 0 };
  const tenants = new Map(settings.map((each) => [each.name, { ...unset, ...each }]));
  for (const row of usage) {
    const tenant = tenants.get(row.tenant) ?? { ...unset, name: row.tenant };
    tenant.requests += row.requests;
    tenant.prompt += row.prompt_tokens;
    tenant.output += row.output_tokens;
    tenants.set(row.tenant, tenant);
  }
  const busiest = [...tenants.values()].sort((a, b) => b.prompt + b.output - a.prompt - a.output).slice(0, SHOWN_TENANTS);
  const limits = (each) => [each.max_streams, each.tokens_per_minute].map((limit) => (limit ? whole(limit) : "–"));
  const counts = (each) => [each.requests, each.prompt, each.output].map(whole);
  fillTable("tenants", busiest.map((each) => [each.name, each.weight, ...limits(each), ...counts(each)]));
  byId("tenants-note").textContent = `the busiest ${busiest.length} of ${whole(tenants.size)} today, in UTC`;
}

function showRequests(records) {
  const times = ["queued_s", "first_token_s", "duration_s"];
  const served = records.filter((each) => each.first_token_s != null);
  const quantile = (time, share) => served.map((each) => each[time]).sort((a, b) => a - b)[Math.floor(share * served.length)];
  const quantiles = Object.entries({ median: 0.5, p95: 0.95 });
  fillTable("latencies", quantiles.map(([name, share]) => [name, ...times.map((time) => inSeconds(quantile(time, share)))]));
  const row = (each) => [each.request_id, each.tenant ?? "–", each.outcome, ...times.map((time) => inSeconds(each[time]))];
  fillTable("requests", records.slice(0, SHOWN_REQUESTS).map((each) => [...row(each), each.output_tokens, each.recoveries]));
  byId("latencies-note").textContent = `of the latest ${served.length} that had a token`;
}

async function pollTenants() {
  const admin = async (path) => (await call(`admin/${path}`)).json();
  try {
    if (sessionStorage.getItem(KEY_SLOT) && !byId("key-dialog").open && !document.hidden) {
      showRequests(await admin("requests"));
      showTenants(await admin("tenants"), await admin(`usage?since=${new Date().toISOString().slice(0, 10)}`));
      document.body.classList.add("admin");
    }
  } catch {
    document.body.classList.remove("admin"); // It is not an admin key, or these figures are out of date.
  } finally {
    setTimeout(pollTenants, TENANTS_POLL_MS);
  }
}
