"""`compare` reads tables as the public databases head them, and drops nothing in silence.

The numbers are made up.
"""

import pytest

from cluster import figures_in, millrace


@pytest.fixture
def draw(tmp_path):
    """Gives the values of each figure's first curve by its title, and what the command said."""

    def drawn(text, name="table.dat", status=0):
        (tmp_path / name).write_text(text)
        done = millrace("compare", tmp_path / name, "--out", tmp_path / "page.html", status=status)
        figures = figures_in(tmp_path / "page.html") if status == 0 else {}
        return {title: own["series"][0]["y"] for title, own in figures.items()}, done.stderr

    return drawn


@pytest.mark.parametrize("heading, row", [
    ("% y/h y+ U+ u'+ v'+ w'+ uv'+", "2 0.5 1.5 -0.75"),
    ("y y^+ u+ uu+ vv+ ww+ uv+", "4 0.25 2.25 -0.75"),
    ("y/delta Y+ <U> urms v_rms+ w'rms -u'v'+", "2 0.5 1.5 0.75"),
    ("# y yplus U_mean <u'u'> v'^2 Rww -<uv>^+", "4 0.25 2.25 0.75")])
def test_stresses_are_drawn_under_the_usual_headings(draw, heading, row):
    figures, said = draw(f"{heading}\n0.1 15 11 {row}\n")
    assert [figures[f"Velocity fluctuations: {name}"] for name in "uvw"] == [[2], [0.5], [1.5]]
    assert figures["Reynolds shear stress: all quadrants"] == [0.75]
    assert figures["Mean velocity"] == [11] and said == ""


def test_a_heading_outlasts_many_remarks_that_mention_y_plus(draw):
    remarks = "".join(f"# probe {n} was moved along y+ by hand\n" for n in range(300))
    assert draw(f"y_plus,u_mean\n{remarks}15,11\n")[0]["Mean velocity"] == [11]


def test_a_budget_is_that_of_k_only_if_the_files_name_says_so(draw):
    signed = "# y y+ dissip produc p-strain\n0.1 15 -0.125 0.25 0\n"
    positive = "% y/delta y^+ Production Viscous_Dissipation\n0.1 15 0.25 0.125\n"
    for text, name in (signed, "chan.kbal"), (positive, "Channel_RSTE_k_prof.dat"):
        figures, _ = draw(text, name)
        assert figures["Budget of turbulent energy: production"] == [0.25]
        assert figures["Budget of turbulent energy: dissipation"] == [-0.125]
    assert "dissip, produc, p-strain" in draw(signed, "chan.uubal", status=2)[1]


def test_what_is_not_drawn_is_named(draw, tmp_path):
    figures, said = draw("1 2\n3 4\ny+ uu u'+ F(u) om_x'+\n15 4 9 3 1\ny+ U speed\n15 11 7\n")
    assert (figures["Velocity fluctuations: u"], figures["Flatness: u"]) == ([2], [3])
    for text in said, (tmp_path / "page.html").read_text():
        assert "are not drawn: u'+, om_x'+, speed." in text and "2 in all" in text


def test_numbers_are_read_as_fortran_writes_them(draw):
    figures, _ = draw("y+ U\n1 0.25-103\n2 -.5+101\n3 0.15D+02\n4 1d1\n")
    assert figures["Mean velocity"] == [0.25e-103, -0.5e101, 15, 10]
    for text in "100-200", "1.5-20":
        assert "is not a number" in draw(f"y+ U\n1 {text}\n", status=2)[1]
