"""How often is the drafter's own first choice among the best K of a readout of lower rank?"""

import numpy as np, torch
from long_b import *

co, _ = course()
w = torch.load("w256.pt", weights_only=False)[-1]
net = co.network(w)
rng = np.random.default_rng(0)
M = co.matrix.float() * co.gains
with torch.no_grad():
    X = torch.cat(
        [
            net(plain_lesson(s, random_lags(rng, 0.77)))[0]
            for s in map(Sample.load, co.samples[::500])
            if 0.85 < s.temperature < 1.05
        ]
    )
mu = X.mean(0)
L = X @ M.T
g = -torch.empty_like(L).exponential_().log()
best = (L + g).argmax(1, keepdim=True)
D = (X - mu) @ M.T
V = torch.linalg.svd(torch.linalg.cholesky(torch.cov(X.T)).T @ M.T, full_matrices=False)[2]
for r in 16, 32, 64:
    A = D @ V[:r].T @ V[:r] + mu @ M.T + g
    print(r, [(k, round(float((A.topk(k).indices == best).any(1).float().mean()), 3)) for k in (1, 16, 64)])
for n in 1024, 2048:
    print(n, float(torch.isin(best, torch.tensor(co.tokens[:n]).long()).float().mean()))
