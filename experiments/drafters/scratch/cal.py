import sys,numpy as np,torch
from pathlib import Path
from torch.nn import functional as F
from relay.model.checkpoint import open_checkpoint
from relay.model.drafter import *
from relay.backend.tensors import output_matrix
from relay.speculation.distill.calibration import *
from relay.speculation.distill.network import *
torch.set_num_threads(1)
ck=open_checkpoint(); f=read_drafter(ck); W={k:torch.tensor(v) for k,v in f.tensors.items()}; X=[]
class N(Network):
    def _correction(s,L,ft):
        c=super()._correction(L,ft); w=s.weights
        k=F.normalize((ft*w["correction.key_gain"]).view(512,-1,64).sum(1)); kn=F.linear(ft,w["correction.knobs"],w["correction.knobs_bias"]); sh=kn[:,1:2].clamp(max=4).exp()
        ag=torch.arange(512)[:,None]-torch.arange(512); bad=(ag<=L.lags[:,None])|~L.known; sim=(k@k.T).masked_fill(bad,-1)
        p=torch.cat([sim*sh-kn[:,3:]*ag.clamp(min=1).log()-bad*1e4,kn[:,2:3]*sh],1).softmax(1)
        X.append(torch.cat([p[:,-1:],sim.max(1,keepdim=True).values*3-2,c.square().mean(1,keepdim=True).sqrt()*3,kn*.5,L.match[:,None]/6,ft],1)); return c
ex=Examiner(ck,N(ck.config,f.label.shape,f.tokens,W,torch.tensor(output_matrix(ck))),f.tokens); rng=np.random.default_rng(0)
T=[ex.examine(Sample.load(p),rng) for p in sorted(Path("samples/toy").iterdir())[:1600]]
e,ev,o=(torch.from_numpy(np.concatenate(z)) for z in zip(*T)); X=torch.cat(X); n=len(o)-150000
def sc(l): return f"nll {F.cross_entropy(l,o[n:]):.4f} hit {(l[:,:6].argmax(1)==o[n:]).float().mean():.4f}"
print("shipped",sc(log_odds(W,e[n:],ev[n:])))
for name,extra,st,nd,h in [("same",0,e,8,48),("nodoubts",0,e*0,1,48),("+3",3,e,8,48),("+8",8,e,8,48),("+8 feat",8,X[:,8:],8,48),("+8 small",8,e,2,24),("+8 big",8,torch.cat([e,X[:,8:]],1),48,128)]:
    v=torch.cat([ev,X[:,:extra]],1); w={"doubts":torch.randn(nd,st.shape[1])*.01,"hidden":torch.randn(h,v.shape[1]+nd)*.1,"hidden_bias":torch.zeros(h),"odds":torch.randn(8,h)*.07,"odds_bias":torch.zeros(8)}
    w={"calibration."+k:x.requires_grad_() for k,x in w.items()}; op=torch.optim.AdamW(w.values(),.01); s=torch.optim.lr_scheduler.LinearLR(op,1,0,4000)
    for _ in range(4000):
        r=torch.randint(n,(1024,)); op.zero_grad(); F.cross_entropy(log_odds(w,st[r],v[r]),o[r]).backward(); op.step(); s.step()
    print(name,sc(log_odds(w,st[n:],v[n:])),flush=True)
