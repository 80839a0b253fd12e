import numpy as np
PV=np.array([(0,1/6),(1/6,1/6),(4/15,5/24)]); PA=np.array([(0,.1574),(.2566,.3039),(.2691,.2184)])
LV=np.array([(0,.1375),(.13625,.13684),(.27782,.24936)]); LA=np.array([(0,.26),(-.23,.62),(.43512,.351)])
t=np.linspace(0,np.pi,9)[1:]; sm=np.array([.02,.06,.13,.25])
X,Y,Z=np.meshgrid(np.r_[-t,0,t],np.r_[-t,-sm,1e-3,sm,t],np.r_[0,t],indexing='ij')
def growth(l,U,u,v,w,dy=.6,dx=8.25,dz=3.7,hp=.6,C=None,gust=.35,cube=.137,cap=99):
    "Frozen Courant numbers: U of the plane's mean, u v w of the gust. Cells and hp (the step) in wall units."
    c=.25+.025*l; r2=8/9+l*(cube/.275/.725-8/9); c3=1/(2*(1-c)); ca,r,cs=[0,(c3-c-r2)/c,-1],[c,r2,1-c],[0,c,c3]
    V,A=PV+l*(LV-PV),PA+l*(LA-PA); L=lambda t,d:(2*np.sin(t/2)/d)**2
    ly,lp=L(Y,dy),L(X,dx)+L(Z,dz); k=(ly+lp)/(2/dy**2+2/dx**2+2/dz**2)
    e=min(v,np.clip(2-abs(U+u)-abs(w),.25,1)); sx,sy,sz=np.sin(X),np.sin(Y),np.sin(Z)
    S=1j*(v-e)*sy; D=hp*ly*(4*hp/dy**2>1.1); a=(U+u)*sx+v*sy+w*sz
    def go(a,d,q,k):
        o=d
        for n in range(3):
            d,o=d+(ca[n]*(d-o)+r[n]*(-(1j*a+hp*(ly+lp)+[0,1.5-.5*l,0][n]*k)*d-q[n])-(D*V[n][0]+S*A[n][0])*(o-d))/(1+V[n][1]*D+A[n][1]*S),d
        return d
    C=np.clip(U if C is None else C,-.38,.38); g=lambda c:gust*(c-np.clip(c,-.25,.25)); new=[]
    for p,b in (1,0),(0,1):
        E=-l*1.1*(2j*sx*C*(p-b)+C*C*(2*np.cos(X)-2)*p)
        d=go(a-(.375-.175*l)*U*sx,0*E,[(1.5+cs[n])*p-(.5+cs[n])*b+E*[0,.55,1/r[2]][n] for n in range(3)],k)
        new.append(2*p-b+E+d*(1+V[2][1]*D+1j*((l*.25*U+g(u))*sx+g(min(v,cap))*sy+g(w)*sz)))
    R=np.sqrt(new[0]**2+4*new[1])
    return np.maximum(abs(new[0]+R),abs(new[0]-R)).max()/2, abs(go(a,1+0*E,[0,0,0],0)).max()
def bound(l,U,d,**k):
    out=[None,None]
    for s in np.arange(0,4,.04):
        u,v,w=s*np.array(d); g=growth(l,U,u,v,w,**k)
        for n in 0,1:
            if out[n] is None and g[n]>1.003: out[n]=abs(U*5/8+u)+.5*min(v,1)+w
        if None not in out: break
    return '/'.join('  - ' if o is None else '%.2f'%o for o in out)
if __name__=='__main__':
  ds=[(-1,0,0),(1,0,0),(0,0,1),(-.5,0,.5),(-.3,.6,.3),(-.1,1,.1),(0,1,.5)]; print(ds)
  for name,k in [('thin',{}),('dy2',dict(dy=2)),('dy8',dict(dy=8)),('inviscid',dict(dy=2,hp=0))]:
    for l,gu in (0,0),(0,.35),(.5,.35),(1,.35):
      for U in 0,-.45,-.75: print('%-8s l %.1f gust %.2f U %5.2f '%(name,l,gu,U),*[bound(l,U,d,gust=gu,**k) for d in ds],flush=True)
