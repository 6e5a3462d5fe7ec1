"""Drafters that were tried, one core each. It runs on the sources and samples of commit 2386d33.

python variants.py m2=64 W=512 steps=2400        # list.txt names the files of samples
"""

import sys, time, os, math, numpy as np, torch
from pathlib import Path
from torch import nn
from torch.nn import functional as F
from relay.model.checkpoint import open_checkpoint
from relay.speculation.distill.samples import Sample
from relay.speculation.distill.lessons import plain_lesson, random_lags, HIT_RATES, DRAFTED_SHARES
from relay.speculation.distill.agreement import replace_by_gradient
from relay.speculation.distill.network import Network
from relay.speculation.shape import Shape
from relay.speculation.heads import load_heads

torch.set_num_threads(1)
torch.set_flush_denormal(True)
O = dict(
    old=0,
    oldfb=1,
    m1=0,
    m2=128,
    m3=0,
    tw=24,
    W=256,
    rope=1,
    rec=0,
    kw=64,
    vw=64,
    nq=2,
    out=1,
    hk=128,
    V=1024,
    steps=2400,
    B=4,
    lr=0.008,
    lens=0,
    relu=1,
    big=0,
    bias=0,
    par=1,
    att=1,
    hs=1,
    ptr=0,
    tgate=0,
    hh=1,
    fin=0,
    seed=0,
    nxt=0,
    prev=0,
    tlr=0.024,
    hpre=0,
    vlr=0.003,
    direct=0,
    blk=0,
    ship=0,
    top=400,
    mx=0,
    hcode=0,
    hsl=64,
    mtab=0,
    oc=0,
    comp=0,
    qk=0,
    cat=0,
    mult=0,
    hm=0,
    am=0,
    qm=0,
    fm=0,
    cm=0,
    lvl=0,
)
for a in sys.argv[1:]:
    k, v = a.split("=")
    assert k in O, k
    O[k] = eval(v)
globals().update(O)
ck = open_checkpoint()
D = 128
bf = torch.bfloat16


def nm(x):
    return F.rms_norm(x, x.shape[-1:], eps=1e-5)


E = nm(torch.tensor(ck.embedding()))
M = torch.tensor(ck.output_matrix() * ck.output_gains()).to(bf)


def lin(i, o, s=0.7):
    l = nn.Linear(i, o, bias=False)
    nn.init.normal_(l.weight, std=s / i**0.5)
    return l


def fl(v, *s):
    return nn.Parameter(torch.full(s, float(v)))


class Mlp(nn.Module):
    def __init__(s, h, i=D):
        super().__init__()
        s.a = lin(i, h if relu else 2 * h)
        s.b = lin(h, D, 0)
        s.bias = fl(0, h if relu else 2 * h)

    def forward(s, x, extra=None, gx=None):
        h = s.a(x) + s.bias.to(bf)
        if extra is not None:
            h = h + F.pad(extra, (0, h.shape[1] - extra.shape[1])).to(bf)
        if gx is not None:
            h = h * gx.to(bf)
        if relu:
            return s.b(F.relu(h).square())
        g, u = h.chunk(2, -1)
        return s.b(F.silu(g) * u)


ang = torch.arange(9000)[:, None] * (1e4 ** (-torch.arange(16) / 16))[None]
COS, SIN = ang.cos().to(bf), ang.sin().to(bf)


def turn(x, start):
    if not rope:
        return x
    c, s_ = COS[start : start + len(x), None], SIN[start : start + len(x), None]
    a, b = x.reshape(len(x), -1, 2, 16).unbind(2)
    return torch.stack([a * c - b * s_, b * c + a * s_], 2).flatten(1)


C = 128
age = torch.arange(C)[:, None] + W - torch.arange(W + C)[None]
MASK = (((age < 0) | (age >= W)) * -1e4).to(bf)
LOGAGE = (age.clamp(min=0) + 1).log().to(bf)
AG = torch.arange(512)[:, None] - torch.arange(512)
LAG = AG.clamp(min=1).log().to(bf)
if lvl:
    MASK = (((age < 1) | (age >= W)) * -1e4).to(bf)


class Att(nn.Module):
    def __init__(s):
        super().__init__()
        s.q = lin(D, nq * kw)
        s.g = lin(D, 2 * nq, 0.1)
        if out == 1:
            s.o = lin(nq * vw, D, 0)
        else:
            s.og = fl(0.3, nq * vw)

    def forward(s, x, k, v, off):
        q = (turn(s.q(x), off) * kw**-0.5).view(len(x), nq, kw).transpose(0, 1)
        g = s.g(x)
        outs = []
        for c in range(0, len(x), C):
            hi = off + c + C
            lo = max(0, hi - W - C)
            sc = q[:, c : c + C] @ k[lo:hi].T
            sc.detach().add_(MASK[:, lo - hi :])
            if rec:
                sc = torch.addcmul(
                    sc,
                    (
                        g[c : c + C, nq:].T[..., None] * 2
                        + torch.tensor([1.0, 0.2, 0.5, 0.0][:nq]).to(bf)[:, None, None]
                    ),
                    LOGAGE[:, lo - hi :],
                    value=-1,
                )
            outs.append(sc.softmax(-1) @ v[lo:hi])
        o = torch.cat(outs, 1).transpose(0, 1) * 2 * g[:, :nq, None].sigmoid()
        if out == 1:
            return s.o(o.flatten(1))
        return (o.flatten(1) * s.og).view(len(x), -1, D).sum(1)


class Hs(nn.Module):
    def __init__(s):
        super().__init__()
        s.k = lin(D, hk) if hk < D else None
        s.kg = fl(1, D)
        s.kn = lin(D, 4, 0.1)
        s.kb = nn.Parameter(torch.tensor([0, 2.8, 0.45, 0.55]))
        s.gg = fl(1, D)
        s.eg = fl(0.6, D)

    def forward(s, L, f):
        k = F.normalize((s.k(f) if s.k else (f * s.kg)[:, : hsl or D]).float()).to(bf)
        kn = s.kn(f).float() + s.kb
        sh = kn[:, 1:2].clamp(max=4).exp()
        err = (L.final[L.start :].float() - f * s.gg).to(bf)
        outs = []
        q = k * sh.to(bf)
        no = (kn[:, 2:3] * sh).to(bf)
        r = kn[:, 3:].to(bf)
        mask = (~((AG > L.lags[:, None]) & L.drafted)).to(bf) * -1e4
        for c in range(0, 512, 256):
            R = slice(c, c + 256)
            K = slice(0, c + 256)
            sc = torch.addcmul(torch.addmm(mask[R, K], q[R], k[K].T), r[R], LAG[R, K], value=-1)
            outs.append(torch.cat([sc, no[R]], 1).softmax(1)[:, :-1] @ err[K])
        return torch.cat(outs) * s.eg * 2 * kn[:, :1].sigmoid()


class Net(nn.Module):
    def __init__(s):
        super().__init__()
        s.t_tok = nn.Parameter(torch.randn(4096, tw) / 10)
        s.widen = lin(tw, D) if tw else None
        if top:
            s.t_top = nn.Parameter(torch.randn(top + 1, D) / 20)
        if mtab:
            s.t_mem = nn.Parameter(torch.zeros(mtab + 1, kw + vw))
        if mult:
            s.t_mul = nn.Parameter(torch.zeros(mult + 1, D))
        s.t_x = nn.Parameter(torch.zeros(max(hm, am, qm, fm) + 1, m2 if hm else D))
        s.cm = fl(0, D)
        s.w2 = lin(tw, D, 0.1) if cm == 2 else None
        s.hc = fl(0, 12, D)
        s.oc = fl(0, D)
        s.pc = fl(0, D)
        s.mg = fl(1, D)
        if big:
            s.t_big = nn.Parameter(torch.zeros(big, tw))
        s.t_match = fl(0, 12, D)
        s.t_hg = fl(0.1, 12, D)
        s.t_boost = nn.Parameter(torch.linspace(0, 3, 12))
        s.sg, s.tg, s.bo, s.gain = fl(1, D), fl(0, D), fl(0, D), fl(1, D)
        s.pg = fl(0, D)
        if lens:
            s.la, s.lb = lin(D, lens), lin(lens, D, 0)
        if bias:
            s.t_bias = fl(0, 4096)
        s.m1 = Mlp(m1) if m1 else None
        s.m2 = Mlp(m2)
        s.m3 = Mlp(m3) if m3 else None
        if att:
            s.kk = lin(D, kw // 2)
            s.kp = lin(D, kw // 2)
            s.att = nn.ModuleList(Att() for _ in range(att))
            if vw < D:
                s.vv = lin(D, vw)
            else:
                s.vg, s.vt = fl(0.5, D), fl(0.5, D)
        s.hs = Hs() if hs else None

    def forward(s, L):
        st = L.start
        tok = L.tokens[st:]
        lo = max(0, st - W)
        ea = L.early[lo:].to(bf)
        off = st - lo

        def cd(t):
            c = s.widen(F.embedding(t, s.t_tok)) if tw else 0
            return c + F.embedding(RANK[t].clamp(max=top), s.t_top) if top else c

        al = cd(L.tokens[lo:] if mx or prev else tok)
        code = al[-512:]
        x = (
            ea[off:] * s.sg
            + E[tok] * s.tg
            + F.embedding(L.match, s.t_match)
            + E[L.hinted] * F.embedding(L.match, s.t_hg)
            + code
        )
        if mult:
            x = x + ea[off:] * F.embedding(RANK[tok].clamp(max=mult), s.t_mul)
        gx = 1 + F.embedding(RANK[tok].clamp(max=len(s.t_x) - 1), s.t_x)
        if cm == 2:
            x = x + ea[off:] * s.w2(F.embedding(tok, s.t_tok))
        if hcode:
            x = x + cd(L.hinted) * F.embedding(L.match, s.hc)
        if prev:
            x = x + F.pad(al, (0, 0, 1, -1))[-512:] * s.pc
        if lvl:
            keep = (
                (torch.rand(512, 1) > 0.3).float()
                if torch.is_grad_enabled()
                else torch.full((512, 1), 2.0 - lvl)
            )
            x = x - (1 - keep) * (ea[off:] * s.sg - F.pad(ea, (0, 0, 1, -1))[off:] * s.pg - s.cm)
            s.keep = keep
        if mx:
            ea2 = (ea + al * s.mg).to(bf)
        else:
            ea2 = ea
        if par == 2 and off:
            x = x + ea[off - 1 : -1] * s.pg
        if lens:
            x = x + s.lb(s.la(ea[off:]))
        if s.m1:
            x = x + s.m1(nm(x), code if direct else None)
        if att:
            k = torch.cat([s.kk(ea2), s.kp(ea2)], 1)
            if mtab:
                mt = F.embedding(RANK[L.tokens[lo:]].clamp(max=mtab), s.t_mem).to(bf)
                k = k + mt[:, :kw]
            k = turn(torch.cat([k[:, : kw // 2], F.pad(k[:, kw // 2 :], (0, 0, 1, -1))], 1), 0)
            v = s.vv(ea2)
            if mtab:
                v = v + mt[:, kw:]
            x = x + s.att[0](nm(x) * (gx if qm else 1), k, v, off) * (gx if am else 1)
        x = x + s.m2(nm(x), None, gx if hm else None)
        if fm:
            x = x * gx
        if att > 1:
            x = x + s.att[1](nm(x), k, v, off)
        if s.m3 and not hpre:
            x = x + s.m3(nm(x))
        if oc:
            x = x + code * s.oc
        f = nm(x)
        b = ((f * s.bo).sum(1) + s.t_boost[L.match]) * (L.match > 0)
        if s.hs:
            f = f + s.hs(L, f)
        if s.m3 and hpre:
            f = f + s.m3(f)
        return f * s.gain, b


class Old(nn.Module):
    def __init__(s):
        super().__init__()
        h = load_heads(ck)
        s.n = Network(ck.config, h.shape if ship else Shape(2, (m1, m2), 2, 12, 16, True))
        if ship:
            s.n.load_state_dict({k: torch.tensor(v) for k, v in h.tensors.items()})

    def forward(s, L):
        fb = s.n.late.feedback(L.final.float()).tanh() * oldfb
        f, b = s.n.early(L, fb, E)
        return f * s.n.early.chooser.gain, b


torch.manual_seed(seed)
net = Old() if old else Net()
rng = np.random.default_rng(seed)
paths = [Path(p) for p in open("list.txt").read().split()]
held, train = paths[::20], [p for i, p in enumerate(paths) if i % 20]
cnt = (
    torch.tensor(
        np.bincount(np.concatenate([Sample.load(p).tokens for p in train[:500]]), minlength=4096)
    ).float()
    + 1
)
RANK = cnt.argsort(descending=True).argsort()


def lesson(s, test):
    n = len(s.tokens)
    n -= n % 64
    L = plain_lesson(s, random_lags(rng, 0.77 if test else rng.choice(HIT_RATES)), n)
    L.drafted.bernoulli_(0.85 if test else rng.choice(DRAFTED_SHARES))
    return L


def run(L, T, test):
    sh = 1 / min(max(T, 0.7), 1.5)
    with torch.autocast("cpu", bf):
        f, b = net(L)
    f = (f * sh).to(bf)
    b = (b * sh).to(bf)
    R = torch.arange(512)
    with torch.no_grad():
        m, h, ids = M, L.hinted, slice(None)
        w = torch.zeros(4096, dtype=bf)
        if V < 4096 and not test:
            pop = cnt.clone()
            pop[L.tokens[-1024:]] = 1e20
            pop[h] = 1e20
            top = (pop / torch.rand(4096)).topk(V + 1)
            ids = top.indices[:V].sort().values
            w = (top.values[V] / pop[ids]).clamp(min=1).log().to(bf)
            m = M[ids]
            h = torch.searchsorted(ids, h)
        want = torch.addmm(w, (L.final[L.start :] * sh).to(bf), m.T)
        lg = torch.addmm(w + (net.t_bias[ids] * sh).to(bf) if bias else w, f, m.T)
        lg[R, h] += b
        ag = []
        for a, c in zip(lg.split(64), want.split(64)):
            q = a.softmax(1, torch.float32)
            ag.append(replace_by_gradient(q.numpy(), c.softmax(1, torch.float32).numpy()))
            a.copy_(q)
        if not test:
            gs = [lg @ m, lg[R, h]]
        if bias and not test:
            if net.t_bias.grad is None:
                net.t_bias.grad = torch.zeros(4096)
            net.t_bias.grad[ids] += lg.sum(0).float()
    if not test:
        torch.autograd.backward([f, b], gs)
    return np.concatenate(ag).mean()


named = dict(net.named_parameters())
mats = [m.weight for m in net.modules() if isinstance(m, nn.Linear) and min(m.weight.shape) >= 16]
tabs = [
    p
    for n, p in named.items()
    if n in ("t_tok", "t_big", "t_top", "t_mem", "t_mul", "t_x") or n.endswith("tables.token")
]
rest = [p for p in net.parameters() if all(p is not q for q in mats + tabs)]
opts = [
    torch.optim.Muon(mats, weight_decay=0.03, adjust_lr_fn="match_rms_adamw"),
    torch.optim.Adam([{"params": rest}, {"params": tabs}], betas=(0.9, 0.99), fused=True),
]
t0 = time.process_time()
for i in range(steps):
    for _ in range(B):
        s = Sample.load(train[rng.integers(len(train))])
        run(lesson(s, 0), float(s.temperature), 0)
    nn.utils.clip_grad_norm_(net.parameters(), 1.0)
    for g, r in zip([g for o in opts for g in o.param_groups], (lr, vlr, tlr)):
        g["lr"] = r * min(1, (i + 1) / 50, 0.01 + (1 - i / steps) / 0.8)
    for o in opts:
        o.step()
        o.zero_grad()
t = time.process_time() - t0
rng = np.random.default_rng(1)
torch.manual_seed(1)
sc = []
for p in held:
    s = Sample.load(p)
    if 0.85 < s.temperature < 1.05 and len(s.tokens) > 700:
        with torch.no_grad():
            sc.append(run(lesson(s, 1), float(s.temperature), 1))
        if len(sc) == 100:
            break
runw = sum(
    p.numel()
    for n, p in named.items()
    if not n.startswith("t_") and "tables" not in n and "late" not in n and n != "hc"
)
print(
    f"{' '.join(sys.argv[1:]):50} share {runw / 196864:.3f} total {sum(p.numel() for p in net.parameters()) // 1000}k agree {np.mean(sc):.4f} median {np.median(sc):.4f} us/tok {t / max(steps, 1) / B / 512 * 1e6:.1f} n {len(sc)}",
    flush=True,
)
