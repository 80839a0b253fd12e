"""Statistics of one exported field, written with NumPy from their definitions.

Arrays are (y, z, x). u and w have ny planes, and v has ny + 1.
"""

import numpy as np

Z, X = 1, 2


def mean(a):
    return a.mean(axis=(Z, X))


def prime(a):
    return a - mean(a)[:, None, None]


def behind(a, axis):
    return np.roll(a, 1, axis)


def ahead(a, axis):
    return np.roll(a, -1, axis)


def to_faces(a, axis):
    return (a + behind(a, axis)) / 2


def to_centres(a, axis):
    return (a + ahead(a, axis)) / 2


def between(a):
    """The means of neighbours in y."""
    return (a[1:] + a[:-1]) / 2


def mirrored(a, sign):
    return np.concatenate([sign * a[:1], a, sign * a[-1:]])


def still_walls(a):
    a = a.copy()
    a[[0, -1]] = 0
    return a


class Snapshot:
    def __init__(self, field):
        self.u, self.v, self.w, self.p = (field[name].values for name in "uvwp")
        self.nu = field.attrs["viscosity"]
        self.step = {X: field.attrs["lx"] / field.x.size, Z: field.attrs["lz"] / field.z.size}
        self.dy = np.diff(field.y_face.values)[:, None, None]
        self.gap = between(mirrored(self.dy, 1))

    def back(self, a, axis):
        return (a - behind(a, axis)) / self.step[axis]

    def forward(self, a, axis):
        return (ahead(a, axis) - a) / self.step[axis]

    def slope_on_faces(self, a, sign=-1):
        return np.diff(mirrored(a, sign), axis=0) / self.gap

    def slope_at_centres(self, a):
        return np.diff(a, axis=0) / self.dy

    def along_walls(self, a):
        return sum(self.forward(self.back(a, axis), axis) for axis in (X, Z))

    def rates_along_walls(self, a, own, other, b):
        """Advection, diffusion and pressure for a, which points along `own`; b is the other."""
        flux_y = to_faces(self.v, own) * between(mirrored(a, -1))
        advection = -(self.back(to_centres(a, own) ** 2, own) + self.slope_at_centres(flux_y)
                      + self.forward(to_faces(b, own) * to_faces(a, other), other))
        diffusion = self.along_walls(a) + self.slope_at_centres(self.slope_on_faces(a))
        return advection, self.nu * diffusion, -self.back(self.p, own)

    def rates_of_v(self):
        v = self.v
        advection = -self.slope_on_faces(between(v) ** 2, 1)
        for carrier, axis in (self.u, X), (self.w, Z):
            on_faces = between(mirrored(carrier * self.dy, -1)) / self.gap
            advection -= self.forward(on_faces * to_faces(v, axis), axis)
        diffusion = self.along_walls(v) + self.slope_on_faces(self.slope_at_centres(v), 1)
        return [still_walls(rate)
                for rate in (advection, self.nu * diffusion, -self.slope_on_faces(self.p, 1))]

    def u_at_v(self, a):
        return to_centres(between(mirrored(a, -1)), X)

    def moments(self):
        u, v, w, p = prime(self.u), self.v, prime(self.w), prime(self.p)
        found = {
            "u_mean": mean(self.u), "uu": mean(u * u), "vv": between(mean(v * v)),
            "ww": mean(w * w), "uv": between(mean(self.u_at_v(u) * v)),
            "stress/viscous": self.nu * between(mean(self.slope_on_faces(self.u))),
            "moments/w_mean": mean(self.w), "moments/p_mean": mean(self.p),
            "moments/pp": mean(p * p), "moments/uw": mean(to_centres(u, X) * to_centres(w, Z)),
            "moments/vw": between(mean(to_centres(between(mirrored(w, -1)), Z) * v)),
            "moments/up": mean(to_centres(u, X) * p), "moments/vp": mean(between(v) * p),
            "moments/wp": mean(to_centres(w, Z) * p),
            "vorticity/xx": between(mean((self.slope_on_faces(w) - self.back(v, Z)) ** 2)),
            "vorticity/yy": mean((self.back(u, Z) - self.back(w, X)) ** 2),
            "vorticity/zz": between(mean((self.back(v, X) - self.slope_on_faces(u)) ** 2))}
        found["stress/total"] = found["stress/viscous"] - found["uv"]
        for name, a in ("u", u), ("v", v[1:-1]), ("w", w), ("p", p):
            for group, power in ("skewness", 3), ("flatness", 4):
                ratio = mean(a**power) / mean(a * a) ** (power / 2)
                found[f"{group}/{name}"] = between(mirrored(ratio, 1)) if name == "v" else ratio
        return found

    def stress_rates(self):
        """For each stress, what advection, viscosity and pressure each do to it."""
        u, v, w = prime(self.u), self.v, prime(self.w)
        of_u = self.rates_along_walls(self.u, X, Z, self.w)
        of_w = self.rates_along_walls(self.w, Z, X, self.u)
        of_v = self.rates_of_v()
        return {"uu": [2 * mean(u * rate) for rate in of_u],
                "vv": [2 * between(mean(v * rate)) for rate in of_v],
                "ww": [2 * mean(w * rate) for rate in of_w],
                "uv": [between(mean(v * self.u_at_v(a) + self.u_at_v(u) * b))
                       for a, b in zip(of_u, of_v)]}

    def budget_terms(self):
        """One term of each pair that makes up a rate of `stress_rates`."""
        v, p, found = self.v, prime(self.p), {}
        for name, whole, axis in ("uu", self.u, X), ("ww", self.w, Z):
            a, carrier = prime(whole), to_faces(v, axis)
            rise = np.diff(mirrored(mean(whole), -1))
            found[f"{name}/production"] = -(
                mean(carrier[1:] * a) * rise[1:] + mean(carrier[:-1] * a) * rise[:-1]
            ) / self.dy.ravel()
            found[f"{name}/dissipation"] = -2 * self.nu * (
                mean(self.back(a, X) ** 2 + self.back(a, Z) ** 2)
                + between(mean(self.slope_on_faces(a) ** 2)))
            found[f"{name}/pressure_strain"] = 2 * mean(p * self.forward(a, axis))
        dv_dy = self.slope_at_centres(v)
        found["vv/production"] = np.zeros(len(p))
        found["vv/dissipation"] = -2 * self.nu * between(still_walls(mean(
            self.back(v, X) ** 2 + self.back(v, Z) ** 2
            + between(mirrored(dv_dy**2 * self.dy, 1)) / self.gap)))
        found["vv/pressure_strain"] = 2 * mean(p * dv_dy)

        carrier = to_faces(v, X)
        carried = carrier * np.diff(mirrored(mean(self.u), -1))[:, None, None]
        found["uv/production"] = between(mean(carrier * between(mirrored(
            -between(carried) / self.dy, -1))))
        uv = self.u_at_v(prime(self.u)) * v
        found["uv/viscous_diffusion"] = self.nu * between(still_walls(mean(
            self.slope_on_faces(self.slope_at_centres(uv), 1))))
        found["uv/pressure_diffusion"] = -between(mean(
            self.slope_on_faces(to_centres(prime(self.u), X) * p)))
        return found

    @staticmethod
    def cospectrum(a, b, axis):
        """One-sided energies by height and mode."""
        size = a.shape[axis]
        first, second = (np.fft.rfft(prime(c), axis=axis) / size for c in (a, b))
        energy = (first * second.conj()).real.mean(axis=X + Z - axis)
        energy[:, 1:(size + 1) // 2] *= 2
        return energy

    def spectra(self, axis):
        def of(a, b):
            return self.cospectrum(a, b, axis)

        return {"uu": of(self.u, self.u), "vv": between(of(self.v, self.v)),
                "ww": of(self.w, self.w), "pp": of(self.p, self.p),
                "uv": between(of(self.u_at_v(self.u), self.v))}
