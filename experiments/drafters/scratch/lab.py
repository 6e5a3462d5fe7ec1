import sys, time, os, math, numpy as np, torch
from pathlib import Path
from torch.nn import functional as F
from safetensors.torch import load_file
from relay.model.checkpoint import open_checkpoint
from relay.model.drafter import MATCH_STARTS
from relay.speculation.ngram import hints_along
from relay.speculation.distill.samples import Sample
from relay.speculation.distill.lessons import random_lags
from relay.speculation.distill.agreement import replace_by_gradient
torch.set_num_threads(1); torch.set_flush_denormal(True)
O=dict(net="a,128",nq=2,tw=24,top=464,steps=1500,B=4,lr=.008,vlr=.003,tlr=.024,wd=.03,nnz=0,p0=.15,p1=.65,ste=0,opt="muon",glu=0,cat=0,
 nxt=0,post=0,c2=0,inner=0,pf=0,V=1024,seed=0,save="",W=256,kv=1,prev=0,hard=0,ckey=0,pre=0,lag=1,wide=0,sal=1,vtok=0,tie=0,hid=0,mom=.95,fs=0,ptr=0,fix=.9,adam2=0,fac=0,dec=.5,g2b=.02,wake=0)
for a in sys.argv[1:]:
    k,v=a.split("="); O[k]=type(O[k])(v) if type(O[k]) is str else eval(v)
globals().update(O)
ck=open_checkpoint(); D=128; bf=torch.bfloat16; MW=load_file(ck.path/"model.safetensors")
def nm(x): return F.rms_norm(x,x.shape[-1:],eps=1e-5)
E0=MW["model.embed_tokens.weight"]; E=nm(E0.float()).to(bf); M=(E0.float()*MW["model.norm.weight"].float()).to(bf)
torch.manual_seed(seed); rng=np.random.default_rng(seed); P={}; KIND={}
def par(n,kind,make):
    if n not in P: P[n]=make().requires_grad_(); KIND[n]=kind
    if n not in C: C[n]=P[n].detach().to(bf).requires_grad_()
    return C[n]
C={}
def lin(n,x,o,s=.7): return F.linear(x,par(n,"m" if o>=16 else "s",lambda:torch.randn(o,x.shape[-1])*s/x.shape[-1]**.5))
def vec(n,v,*s): return par(n,"v",lambda:torch.zeros(s or (D,))+torch.as_tensor(v))
def tab(n,i,r,w,s=0.): return F.embedding(i.clamp(max=r-1),par(n,"t",lambda:torch.randn(r,w)*s))
def rot(base):
    ang=torch.arange(1100)[:,None]*(base**(-torch.arange(16)/16))[None]; return torch.cat([ang.cos()]*2,1).to(bf),torch.cat([-ang.sin(),ang.sin()],1).to(bf)
R4,R5=rot(1e4),rot(1e5)
def turn(x,start,R=R4):
    y=x.reshape(len(x),-1,32); return (y*R[0][start:start+len(x),None]+y.roll(16,2)*R[1][start:start+len(x),None]).flatten(1)
CH=128; age=(torch.arange(CH)[:,None]+W-torch.arange(W+CH)[None]); MASK=(((age<0)|(age>=W))*-1e4).to(bf).repeat(nq,1)
AG=torch.arange(512)[:,None]-torch.arange(512); LAG=AG.clamp(min=1).log().to(bf); AG=AG.short()
@torch.no_grad()
def internals(t):
    x=E0[t]; outs=[]
    for l in (0,1):
        w=lambda n:MW[f"model.layers.{l}.{n}.weight"]; h=nm(x)*w("input_layernorm")
        q,k,v=turn(h@w("self_attn.q_proj").T,0,R5),turn(h@w("self_attn.k_proj").T,0,R5),h@w("self_attn.v_proj").T
        a=F.scaled_dot_product_attention(*(z.view(1,len(t),-1,32).transpose(1,2) for z in(q,k,v)),is_causal=True,enable_gqa=True)[0].transpose(0,1).flatten(1)
        da=a@w("self_attn.o_proj").T; x=x+da; h=nm(x)*w("post_attention_layernorm"); g=F.silu(h@w("mlp.gate_proj").T)*(h@w("mlp.up_proj").T); dm=g@w("mlp.down_proj").T; x=x+dm
        outs+=[da,dm,g]
    return [nm(o[-512:]) for o in outs]
def attend(n,x,k,v):
    q=(turn(lin(n+"q",x,nq*64),W)*.125).view(4,CH,nq,64).transpose(1,2).reshape(4,nq*CH,64)
    sc=torch.baddbmm(MASK,q,k); o=(sc.softmax(-1)@v).view(4,nq,CH,64).transpose(1,2).reshape(512,nq,64)
    return lin(n+"o",(o*2*lin(n+"g",x,nq,.1).sigmoid()[...,None]).flatten(1),x.shape[1],0)
def mlp(n,x,h,o):
    u=lin(n+"u",x,h*(1+glu))+vec(n+"b",0.,h*(1+glu))
    if glu: a,b=u.chunk(2,1); u=F.silu(a)*b
    else: u=u.relu(); u=u*u
    return lin(n+"d",u,o,0)
def correct(n,L,f,key,val):
    k=F.normalize(key.float()).to(bf); kn=lin(n+"kn",f,4,.1)+vec(n+"kb",[0,2.8,.45,.55],4); sh=kn[:,1:2].clamp(max=4).exp()
    q=k*sh; no=kn[:,2:3]*sh; outs=[]
    for c in (0,256):
        R=slice(c,c+256); K=slice(0,c+256)
        sc=torch.addcmul(torch.addmm(L["mask"][R,K],q[R],k[K].T),kn[R,3:],LAG[R,K],value=-1)
        outs.append(torch.cat([sc,no[R]],1).softmax(1)[:,:-1]@val[K])
    return torch.cat(outs)*(2*kn[:,:1].sigmoid())
def fold(x): return x.view(512,-1,64).sum(1)
def forward(L):
    t=L["t"]; et=E[t]; inp=L["x"]+et*vec("tg",.2); r=RANK[t[W:]]; m=L["m"]
    ni=inp
    if vtok: ni=torch.cat([inp,tab("code",RANK[t],4096,tw,.1)*4],1)
    if fs: ni=torch.cat([ni,F.pad(inp,(0,0,1,-1))],1)
    kvs=[]
    for j in range(kv):
        n=lin(f"note{j}",ni,128); k=turn(torch.cat([n[:,:32],F.pad(n[:,32:64],(0,0,1,-1))],1),0)
        kvs.append((k.unfold(0,W+CH,CH).contiguous(),n[:,64:].unfold(0,W+CH,CH).transpose(1,2).contiguous()))
    code=tab("code",r,4096,tw,.1); row,gate=tab("wide",r,top+1,2*D).chunk(2,1); eh=E[L["h"]]
    x=inp[W:]*(vec("sg",1.)+gate)+row+F.embedding(m,vec("ma",0.,12,D))+eh*F.embedding(m,vec("hg",.1,12,D))+lin("widen",code,D)
    if prev: x=x+inp[W-1:-1]*vec("p1",0.)+inp[W-2:-2]*vec("p2",0.)+et[W-1:-1]*vec("p3",0.)+et[W-2:-2]*vec("p4",0.)
    if inner:
        I=internals(t)
        for j in (0,1,3,4): x=x+I[j]*vec(f"i{j}",0.)
        if inner>1: x=x+lin("ii",torch.cat([I[2],I[5]],1),D,0)
    if wide: x=torch.cat([x,(et[W:]*vec("we",.5)+lin("widen2",code,D))[:,:wide]],1)
    extra=[code*4,et[W:],eh*(m>0)[:,None]][:cat]; na=0
    for j,b in enumerate(net.split(",")):
        if b=="a": x=x+attend(f"{j}",nm(x),*kvs[na%kv]); na+=1
        else: x=x+mlp(f"{j}",torch.cat([nm(x),*extra],1) if cat else nm(x),int(b),x.shape[1])
    g=nm(x); f=g[:,:D] if wide else g
    b=((f*vec("bo",0.)).sum(1)+vec("tb",torch.linspace(0,3,12),12)[m])*(m>0)
    err=L["y"]-f*vec("gg",1.)
    if nxt: err=err+F.pad(et[W+1:],(0,0,0,1))*vec("nx",0.)
    key=lin("ck",g,64) if ckey==1 else f*vec("kg",1.) if ckey==2 else fold(f*vec("kg",1.))
    c=correct("c",L,g,key,err); f2=f+c*vec("eg",.6)
    if c2:
        e2=L["y"]-f2*vec("gg2",1.) if c2>1 else err
        f2=f2+correct("d",L,g,fold(inp[W:]*vec("kg2",.5)+et[W:]*vec("kg3",.5)) if c2<3 else fold(f2*vec("kg2",1.)),e2)*vec("eg2",.2)
    if post: f2=f2+mlp("post",torch.cat([g,c*2],1),post,D)
    return f2*vec("og",1.),b
train=sorted(Path("samples/toy").iterdir()); held=sorted(Path("samples/ev").iterdir())
cnt=torch.tensor(np.bincount(np.concatenate([Sample.load(p).tokens[-512:] for p in train[:1500]]),minlength=4096)).float()+1
RANK=cnt.argsort(descending=True).argsort()
def lesson(p):
    s=Sample.load(p); h,l=(z[-512:] for z in hints_along(s.tokens)); n=512+W; x=torch.from_numpy(s.first.floats(slice(-n,None))).to(bf); t=torch.tensor(s.tokens[-n:]).long()
    lags=random_lags(rng,.77).short()*lag; known=torch.from_numpy(rng.random(512)<.85)
    return dict(t=F.pad(t,(n-len(t),0)),x=F.pad(x,(0,0,n-len(x),0)),y=torch.from_numpy(s.final.floats(slice(-512,None))).to(bf),h=torch.tensor(h).long(),m=torch.from_numpy(np.searchsorted(MATCH_STARTS,l,"right")),
      mask=((AG<=lags[:,None])|~known).to(bf)*-1e4,T=s.temperature)
def run(L,test):
    sh=1/L["T"]; f,b=forward(L); f=f*sh; b=b*sh; R=torch.arange(512)
    with torch.no_grad():
        m,h=M,L["h"]; w=torch.zeros(4096,dtype=bf)
        if not test:
            pop=cnt.clone(); pop[L["t"]]=1e20; pop[h]=1e20
            tp=(pop/torch.rand(4096)).topk(V+1); ids=tp.indices[:V].sort().values
            w=(tp.values[V]/pop[ids]).clamp(min=1).log().to(bf); m=M[ids]; h=torch.searchsorted(ids,h)
        want=torch.addmm(w,L["y"]*sh,m.T); lg=torch.addmm(w,f,m.T); lg[R,h]+=b; ag=[]
        for a,c in zip(lg.split(64),want.split(64)):
            q=a.softmax(1,torch.float32); ag.append(replace_by_gradient(q.numpy(),c.softmax(1,torch.float32).numpy())); a.copy_(q)
    if not test: torch.autograd.backward([f,b],[lg@m,lg[R,h]])
    return np.concatenate(ag).mean()
with torch.no_grad(): forward(lesson(train[0]))
mats=[n for n in P if KIND[n]=="m"]
class Soap:
    def __init__(s,ps): s.param_groups=[dict(params=ps)]; s.t=0; s.S=[dict(m=torch.zeros_like(p),v=torch.zeros_like(p),L=torch.zeros(len(p),len(p)),R=torch.zeros(p.shape[1],p.shape[1])) for p in ps]
    @torch.no_grad()
    def step(s):
        s.t+=1; r=s.param_groups[0]["lr"]
        for p,S in zip(s.param_groups[0]["params"],s.S):
            g=p.grad; S["L"].lerp_(g@g.T,.02); S["R"].lerp_(g.T@g,.02); S["m"].lerp_(g,1-mom)
            if s.t<=3: S["A"],S["B"]=(torch.linalg.eigh(S[k]+1e-12*torch.eye(len(S[k])))[1].flip(1) for k in "LR")
            elif s.t%20==0: S["A"],S["B"]=torch.linalg.qr(S["L"]@S["A"]+1e-12*S["A"])[0],torch.linalg.qr(S["R"]@S["B"]+1e-12*S["B"])[0]
            A,Bm=S["A"],S["B"]; S["v"].lerp_((A.T@g@Bm).square(),.01)
            u=A@((A.T@S["m"]@Bm)/((S["v"]/(1-.99**s.t)).sqrt()+1e-12))@Bm.T
            p.mul_(1-r*wd).sub_(u,alpha=r/(1-mom**s.t))
ps=[P[n] for n in mats]
opts=[torch.optim.Muon(ps,weight_decay=wd,momentum=mom,adjust_lr_fn="match_rms_adamw") if opt=="muon" else Soap(ps) if opt=="soap" else torch.optim.AdamW(ps,weight_decay=wd,betas=(.9,.99)),
  torch.optim.Adam([{"params":[P[n] for n in P if KIND[n] in "vs"]},{"params":[P[n] for n in P if KIND[n]=="t"]}],betas=(.9,.99),fused=True)]
dense=sum(p.numel() for p in ps); G2={n:torch.zeros_like(P[n]) for n in mats}; MK={}
t0=time.process_time()
for i in range(steps):
    for _ in range(B): run(lesson(train[rng.integers(len(train))]),0)
    for n in P: P[n].grad=C[n].grad.float(); C[n].grad=None
    torch.nn.utils.clip_grad_norm_(P.values(),1.0); d=i/steps
    for g,r in zip([g for o in opts for g in o.param_groups],(lr,vlr,tlr)): g["lr"]=r*min(1,(i+1)/50,.01+(1-d)/(dec if nnz else .8))
    with torch.no_grad():
        if nnz:
            for n in mats:
                G2[n].lerp_(P[n].grad.square(),g2b)
                if MK and (ste==-1 or d>=fix): P[n].grad*=MK[n]
        if adam2 and d>=fix and not isinstance(opts[0],torch.optim.AdamW): opts[0]=torch.optim.AdamW(ps,lr=0,weight_decay=0,betas=(.9,.99)); lr=adam2
        for o in opts: o.step()
        if nnz and d>p0 and i%10==0 and d<(fix if ste>0 else p1+.02):
            keep=int(nnz*1000+(dense-nnz*1000)*max(0,1-(d-p0)/(p1-p0))**3)
            S={n:P[n].square()*((G2[n].mean() if fac==2 else G2[n].mean(0)*G2[n].mean() /G2[n].mean() if fac==3 else G2[n])**sal) for n in mats}; al=torch.cat([s.flatten() for s in S.values()]).numpy(); th=np.partition(al,dense-keep)[dense-keep]
            MK={n:(S[n]>=th).float() for n in mats}
        for n in MK: P[n].mul_(MK[n] if ste<=0 else 1-ste*(1-MK[n]))
        for n in P: C[n].copy_(P[n]*MK[n] if n in MK else P[n])
t=time.process_time()-t0; rng=np.random.default_rng(1)
with torch.no_grad(): sc=np.array([run(lesson(p),1) for p in held])
if save: torch.save((P,MK),save)
k=int(sum(m.sum() for m in MK.values())) if MK else dense
print(f"{' '.join(sys.argv[1:]):62} run {k//1000}k/{dense//1000}k tab {sum(P[n].numel() for n in P if KIND[n]=='t')//1000}k agree {sc.mean():.4f} mid {np.sort(sc)[52:156].mean():.4f} us {t/steps/B/512*1e6:.0f}",flush=True)
if MK: print("      "," ".join(f"{n}:{m.sum()/1000:.1f}" for n,m in MK.items()))
