
import sys,glob,os
T={}
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        s,b,t=l.split(); k=(int(s),int(b)); T[k]=min(float(t),T.get(k,1e99))
    os.remove(f)
o=''
for s,n in list(enumerate('hdr up store body fetch verify claims decide endorse'.split()))+[(20,'sync')]:
    d=sorted(T[s+1,b]-t for (x,b),t in T.items() if x==s and (s+1,b) in T) or [0]
    o+=f'{n} {d[len(d)//2]*1e3:.1f}/{d[len(d)*99//100]*1e3:.0f} '
print(o,'n',len(d))
