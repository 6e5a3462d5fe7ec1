import sys,time,numpy as np
from pathlib import Path
from safetensors.numpy import load_file
from relay.model.checkpoint import open_checkpoint
from relay.model.drafter import read_drafter
from relay.backend.layers import LayerRange,set_threads,kernel_rows
from relay.backend.interface import *
from relay.backend.kernels.slots import link_rows
from relay.backend.feedback import encode_feedback
from relay.speculation.distilled import DistilledDrafter
from relay.speculation.interface import Hints
from relay.speculation.ngram import hints_along
ck=open_checkpoint(); S=[]; L=LayerRange(ck,range(2),200*800,for_drafter=True); t=time.process_time()
d=DistilledDrafter(read_drafter(ck,Path(sys.argv[1])),L); R=lambda s,x:Rows(np.broadcast_to(np.int32(s),x.shape),x,np.ones_like(x))
for p in sorted(Path("samples/ev").iterdir()):
    a=load_file(p)
    if len(a["tokens"])<700: continue
    tok=a["tokens"][-700:]; x,y=((a[n+".0"]*a[n+".2"]+a[n+".1"])[-700:] for n in("first","final")); s=L.open(720,[])[0]; al=np.arange(700,dtype=np.int32); r=kernel_rows(R(s,al)); L.cache.reach(r); link_rows(L.cache.slots,r,8192)
    d.note(r,tok,x); h=hints_along(tok); sm=Sampling(s,.95,.95 if s%2 else 1.); w=al[400:600]
    d.draft(R(s,w),tok[w],x[w],Hints(h[0][w],h[1][w]),[Draw(sm,int(i)) for i in w]); d.absorb(R(s,w).sequences,w,encode_feedback(y[w])); S.append((tok,x,*h,sm))
    if len(S)==1: print(f"first {time.process_time()-t:.0f}s",end=" ")
rng=np.random.default_rng(0)
for th,n in ((1,130),(6,130),(1,2)):
    set_threads(th); ts=[]; tn=[]
    for _ in range(150):
        q=np.sort(rng.choice(len(S),n)).astype(np.int32); w=(600+np.arange(n)%90).astype(np.int32); g=lambda k:np.array([S[i][k][j] for i,j in zip(q,w)]); r=Rows(q,w,np.ones_like(w))
        A=r,g(0),g(1),Hints(g(2),g(3)),[Draw(S[i][4],int(j)) for i,j in zip(q,w)]; t=time.perf_counter(); d.note(*A[:3]); t1=time.perf_counter(); d.draft(*A); ts.append(time.perf_counter()-t1); tn.append(t1-t)
    print(f"| {th} threads {n} rows: {np.percentile(ts,20)*1e3:.2f} ms (+note {np.percentile(tn,20)*1e3:.2f})",end=" ")
print()
