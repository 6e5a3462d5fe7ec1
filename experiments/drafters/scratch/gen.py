import sys, time, numpy as np
from pathlib import Path
from relay.model.checkpoint import open_checkpoint
from relay.backend.layers import set_threads
from relay.backend.interface import Sampling
from relay.speculation.distill.corpus import Prompts, read_corpus
from relay.speculation.distill.split import *
class In:
    def __init__(s,*a): s.s=Stage(*a)
    def call(s,m,*a): return m(s.s,*a)
set_threads(1); seed=int(sys.argv[1]); ck=open_checkpoint(); rng=np.random.default_rng(seed)
m=SplitModel.__new__(SplitModel); m._stages=[In(ck.path,r,2**16) for r in (range(2),range(2,8))]
if seed==0:
    from relay.testbed.traffic.synthetic import find_workload
    w=find_workload("steady",7,208,None); t=ck.tokenizer()
    for i in range(0,208,16):
        for j,s in enumerate(m.write([t.encode(r.prompt).ids for r in w[i:i+16]],[Sampling(r.seed,r.temperature,r.top_p) for r in w[i:i+16]])): s.save(Path(f"samples/ev/{i+j:04}.st"))
p=Prompts(read_corpus([]),ck.tokenizer(),None); end=time.time()+float(sys.argv[2]); n=0
while time.time()<end:
    ps=[p.draw(rng,min(int(300*rng.lognormal(0,.5))+20,512)) for _ in range(12)]
    for s in m.write(ps,[Sampling(int(rng.integers(2**62)),rng.uniform(.85,1.1),float(rng.choice([1,.95]))) for _ in ps]):
        s.save(Path(f"samples/toy/{seed}-{n}.st")); n+=1
