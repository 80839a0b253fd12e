#include "options.hpp"
#include "physics/fields.hpp"
#include "stepping/history.hpp"
#include <fstream>
#include "base/file.hpp"
#include "case/case_file.hpp"
#include <chrono>
#include <deque>
using namespace millrace;
struct Snap : ArraySource {
  Index nx, ny, nz; Bytes scalars; std::map<std::string, std::vector<float>> f; std::map<std::string, std::vector<double>> m; long step=-1;
  static constexpr std::array names{"u","v","w","p","p_before"};
  void take(Simulation& s, Team& team) {
    s.settle(); auto st = s.state(); scalars = st.scalars; const Grid& g = s.settings().grid; nx=g.nx; ny=g.ny(); nz=g.nz; step=s.flow().step.value;
    for (int n=0;n<5;++n) { auto& a = st.arrays[n]; auto& v=f[names[n]]; v.resize(nx*ny*nz); auto& p=m[names[n]]; p.resize(ny);
      auto view = std::get<BasicView<const float>>(a.view.fluctuation);
      team.threads.for_each(ny,[&](Index j,int){ p[j]=a.view.profile_at(j); for(Index k=0;k<nz;++k) std::copy_n(view.line(j,k),nx,&v[(j*nz+k)*nx]);}); }
  }
  void write(std::string path) { std::ofstream o(path); Index h[4]{nx,ny,nz,(Index)scalars.size()}; o.write((char*)h,32); o.write((char*)scalars.data(),h[3]);
    for (auto n:names){o.write((char*)m[n].data(),8*ny); o.write((char*)f[n].data(),4*nx*ny*nz);} }
  void load(std::string path) { std::ifstream o(path); Index h[4]; o.read((char*)h,32); nx=h[0];ny=h[1];nz=h[2]; scalars.resize(h[3]); o.read((char*)scalars.data(),h[3]);
    for (auto n:names){m[n].resize(ny); f[n].resize(nx*ny*nz); o.read((char*)m[n].data(),8*ny); o.read((char*)f[n].data(),4*nx*ny*nz);} if(!o) abort(); }
  double frame=0;
  void read(std::string_view name, const View& into) override { std::string n(name); auto&v=f.at(n);auto&p=m.at(n); auto b=into.box; const double add=n=="u"?frame:0;
    for(Index j=b.y.begin;j<b.y.end;++j)for(Index k=b.z.begin;k<b.z.end;++k)for(Index i=b.x.begin;i<b.x.end;++i) into(j,k,i)=v[(j*nz+k%nz)*nx+i%nx]+p[j]+add; }
  void read_split(std::string_view name, const AnyView& to, std::span<double> profile) override { std::string n(name); auto&v=f.at(n);
    std::ranges::copy(m.at(n),profile.begin());
    std::visit([&](auto into){auto b=into.box; for(Index j=b.y.begin;j<b.y.end;++j)for(Index k=b.z.begin;k<b.z.end;++k)for(Index i=b.x.begin;i<b.x.end;++i) into(j,k,i)=v[(j*nz+k%nz)*nx+i%nx];},to); }
};

double knob(const char* n, double d) { const char* t = getenv(n); return t ? atof(t) : d; }
int main(int c, char** a) {
  std::string text = read_file(a[1]);
  for (int n = 3; n < c; ++n) { std::string w = a[n]; text = with_key(text, a[1], w.substr(0, w.find('=')), w.substr(w.find('=') + 1)); }
  Case s = parse_case(text, a[1]);
  if (getenv("FACES")) { std::ifstream f(getenv("FACES")); s.grid.y_faces.clear(); for (double y; f >> y;) s.grid.y_faces.push_back(y); }
  run_in_process(Layout::even(s.grid, 1, 1, PressureMethod::surface, s.solver.scheme.value_or(Scheme::rk3_one_solve)), atoi(a[2]), [&](Team& team) {
    Simulation sim(s, team);
    if (getenv("IN")) { Snap in; in.load(getenv("IN")); in.frame = s.flow.frame_velocity; if (knob("FRESH", 1)) sim.start_from(in, [](std::string_view) { return true; }); else sim.restore(in.scalars, in); } else sim.start();
    double next = knob("FROM", 1e9); int count = 0; const double full = knob("DT", 0);
    for (int n = 0; sim.flow().time < *s.time.end_time - 1e-7; ++n) {
      if (full > 0) sim.advance(0, n < 4 ? full * std::array{.2, .3, .4, .5}[n] : std::min(full, sim.flow().next_dt)); else sim.advance(0);
      while (sim.take_row()) {}
      if (sim.flow().time >= next - 1e-7) { next += knob("EVERY", 1e9); Snap out; out.take(sim, team); out.write(getenv("OUT") + std::to_string(count++)); }
    }
  });
}
