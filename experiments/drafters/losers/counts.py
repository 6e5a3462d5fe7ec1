"""Do counts of a candidate in the context help calibration? They sharpen it a little, and win no hits."""

import sys, time, torch, numpy as np, numba
from pathlib import Path
from torch import nn
from relay.model.checkpoint import open_checkpoint
from relay.speculation.distill import recipe
from relay.speculation.distill.calibration import *
from relay.speculation.distill.samples import *


@numba.njit
def feats(text, pos, cands, W):
    out = np.zeros((512, 6, 5), np.float32)
    for r in range(512):
        t = pos + r
        for s in range(max(t - W, 2), t + 1):
            for c in range(6):
                if text[s] == cands[r, c]:
                    out[r, c, 0] += 1
                    out[r, c, 3] = 1 / np.sqrt(1 + t - s)
                    if text[s - 1] == text[t]:
                        out[r, c, 1] += 1
                        out[r, c, 4] = 1 / np.sqrt(1 + t - s)
                        if text[s - 2] == text[t - 1]:
                            out[r, c, 2] += 1
    out[:, :, :3] = np.log1p(out[:, :, :3])
    return out


ck = open_checkpoint()
*_, tokens, w = torch.load("w256.pt", weights_only=False)
torch.set_num_threads(1)
st, held = studied_and_held_out(Path("toy2"))
co = recipe._course(ck, recipe.choose_shape(ck.config, 2), st[:10])._replace(tokens=tokens)
ex = Examiner(ck, co.network(w), tokens)
rng = np.random.default_rng(0)
R = []
for p in held[:900]:
    s = Sample.load(p)
    if not 0.7 < s.temperature < 1.1:
        continue
    l = random_lesson(s, rng)
    sa = random_sampling(rng, s.temperature)
    d = [Draw(sa, l.position + r + 1) for r in range(512)]
    e, t, ev = ex.shortlist(l, d)
    right = t == np.array(ex._sampler.sample(l.final.numpy(), d)[0])[:, None]
    R.append((e, ev, feats(s.tokens, l.position, t, 1024), np.where(right.any(1), right.argmax(1), 6)))
e, ev, f, y = (torch.from_numpy(np.concatenate(x)) for x in zip(*R))
n = len(y) * 3 // 4
print(len(y), "raw", (y[n:] == 0).float().mean())
for name, k in (("none", 0), ("counts", 1)):
    torch.manual_seed(0)
    db = nn.Linear(128, 8)
    nn.init.normal_(db.weight, std=0.01)
    m = nn.Sequential(nn.Linear(27 + 8 + 30, 48), nn.ReLU(), nn.Linear(48, 8))
    pc = nn.Sequential(nn.Linear(9, 16), nn.ReLU(), nn.Linear(16, 1))

    def F(i):
        o = m(torch.cat([ev[i], db(e[i]), f[i].flatten(1) * k], 1))
        c = pc(torch.cat([ev[i, :24].view(-1, 4, 6).transpose(1, 2), f[i] * k], 2))[..., 0]
        return torch.cat([o[:, :6] + c + ev[i, :6] * 4 * o[:, 7:].clamp(max=4).exp(), o[:, 6:7]], 1)

    opt = torch.optim.AdamW([*db.parameters(), *m.parameters(), *pc.parameters()], 0.01)
    sc = torch.optim.lr_scheduler.LinearLR(opt, 1, 0, 3000)
    for _ in range(3000):
        i = torch.randint(n, (1024,))
        opt.zero_grad()
        nn.functional.cross_entropy(F(i), y[i]).backward()
        opt.step()
        sc.step()
    i = torch.arange(n, len(y))
    o = F(i)
    print(
        name, (o[:, :6].argmax(1) == y[i]).float().mean().item(), nn.functional.cross_entropy(o, y[i]).item()
    )
