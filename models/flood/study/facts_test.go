package study

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

var neededLine = regexp.MustCompile(`(?m)^ +under (\[\w+\]): ((\w+) = .*)$`)

// lacks returns the keys that a study's refusal asks for. The study must load once it has the lines as they are shown.
func lacks(t *testing.T, site brook.Site) (keys []string) {
	t.Helper()
	_, err := Load(site.WriteAsItIs(t), nil)
	for _, line := range neededLine.FindAllStringSubmatch(fmt.Sprint(err), -1) {
		keys = append(keys, line[1]+line[3])
		site.Replace("study.toml", line[1], line[1]+"\n"+line[2])
	}
	if _, err := Load(site.WriteAsItIs(t), nil); err != nil {
		t.Errorf("with the lines for %v: %v", keys, err)
	}
	return keys
}

func without(site brook.Site, lines ...string) brook.Site {
	for _, line := range lines {
		site.Replace("study.toml", line+"\n", "")
	}
	return site
}

func under(site brook.Site, table, lines string) brook.Site {
	return site.Replace("study.toml", table, table+"\n"+lines)
}

func TestOneRefusalShowsEveryLineThatAStudyLacks(t *testing.T) {
	const contents, cells = `contents_percent_of = "contents"`, 16 * 9
	rough := func(site brook.Site) brook.Site { return under(site, "[hydraulics]", "manning_n = 0.04") }
	gridded := func(last string) brook.Site {
		return under(brook.New(), "[hydraulics]", "roughness = 'n.asc'").
			Append("n.asc", "ncols 16\nnrows 9\nxllcorner 0\nyllcorner 0\ncellsize 100\nNODATA_value -9999\n"+strings.Repeat("0.03 ", cells-1)+last)
	}
	surveyed := func(header, channel, crest string, xs ...int) brook.Site {
		site := under(without(rough(brook.New()), UncheckedLine), "[terrain]", "survey = 's.csv'").Append("s.csv", "x,y,ground_m,"+header+"\n")
		for _, x := range xs {
			bed := 102 - 0.1*float64(x/100)
			site.Append("s.csv", fmt.Sprintf("%d,450,%v,%s\n%[1]d,550,%[4]v,%[5]s\n", x, bed, channel, bed+1.3, crest))
		}
		return site
	}
	gauged := func(site brook.Site) brook.Site {
		return site.Append("study.toml", "[[observed]]\npoint = [850, 450]\nrating = [[100, 102]]\n")
	}
	inTheEast := []int{750, 850, 950, 1050, 1150}
	relief := func(xs ...int) brook.Site { return surveyed("Feature", "Channel", "crest", xs...) }
	ofLevels := func(grounds string) brook.Site {
		return under(under(without(brook.Mapped("level"), UncheckedLine), "[terrain]", "datum = 'ODN'"), "[maps]", "datum = 'ODN'").Replace("buildings.csv", "ground_m", grounds)
	}
	dryFirst := without(brook.Mapped("depth"), "damage_begins = 10")
	dryFirst["10.asc"] = regexp.MustCompile(`(?m)^\d.*$`).ReplaceAllString(dryFirst["10.asc"], "0")
	sameValues := without(rough(brook.New()), contents)
	sameValues["buildings.csv"] = regexp.MustCompile(`,\d+\.25,50000`).ReplaceAllString(sameValues["buildings.csv"], ",50000,50000")
	for name, c := range map[string]struct {
		site brook.Site
		want []string
	}{
		"a river of 0.7.0": {
			without(brook.New(), UncheckedLine, contents, "duration_hours = 3").Append("study.toml", "[[culvert]]\nends = [[550, 450], [550, 650]]\ndiameter = 1\n"),
			[]string{"[hydraulics]manning_n", "[hydraulics]duration_hours", "[terrain]unchecked", "[buildings]contents_percent_of"},
		},
		"a coast":                            {without(rough(brook.Coast()), UncheckedLine), []string{"[terrain]unchecked", "[terrain]datum", "[sea]datum"}},
		"maps of levels":                     {without(brook.Mapped("level"), UncheckedLine, "damage_begins = 10"), []string{"[maps]damage_begins", "[terrain]datum", "[maps]datum"}},
		"a first map that is dry":            {dryFirst, nil},
		"contents worth their structures":    {sameValues, nil},
		"a whole grid of roughness":          {gridded("0.03"), nil},
		"such a grid with a gap":             {gridded("-9999"), []string{"[hydraulics]manning_n"}},
		"a survey of the relief":             {relief(inTheEast...), nil},
		"a survey of four cells of each":     {relief(750, 760, 850, 950, 1050), []string{"[terrain]unchecked"}},
		"a survey of both tiles":             {tiled(relief(650, 750, 850, 950, 1050), 0, same, plainTiles), nil},
		"a survey of one tile of two":        {tiled(relief(inTheEast...), 0, same, plainTiles), []string{"[terrain]unchecked"}},
		"levels over the buildings' grounds": {ofLevels("ground_m"), nil},
		"levels over the terrain alone":      {ofLevels("unread"), []string{"[terrain]unchecked"}},
		"depths, which need no ground":       {without(brook.Mapped("depth"), UncheckedLine).Replace("buildings.csv", "ground_m", "unread"), nil},
		"a survey with no crest":             {surveyed("feature", "channel", "yard", inTheEast...), []string{"[terrain]unchecked"}},
		"a survey that names no feature":     {surveyed("note", "a", "b", inTheEast...), []string{"[terrain]unchecked"}},
		"a gauge":                            {gauged(without(rough(brook.New()), UncheckedLine)), []string{"[terrain]unchecked"}},
		"a gauge, and no banks":              {gauged(under(without(rough(brook.New()), UncheckedLine), "[terrain]", "no_banks = true")), nil},
		"no banks, and no gauge":             {under(without(rough(brook.New()), UncheckedLine), "[terrain]", "no_banks = true"), []string{"[terrain]unchecked"}},
		"a gauge and ten crests":             {gauged(surveyed("feature", "crest", "crest", inTheEast...)), nil},
		"a gauge and five crests":            {gauged(surveyed("feature", "yard", "crest", inTheEast...)), []string{"[terrain]unchecked"}},
	} {
		if got := lacks(t, c.site); !slices.Equal(got, c.want) {
			t.Errorf("%s lacks %v, want %v", name, got, c.want)
		}
	}
}

// With that line, the curves that earlier releases wrote would go on pricing houses too low.
func TestCurvesOfHousesAreNotOfferedOneBasisForAll(t *testing.T) {
	site := without(brook.New(), `contents_percent_of = "contents"`)
	for name, text := range site {
		site[name] = strings.ReplaceAll(text, "SHOP", "RES1-1SNB")
	}
	_, err := Load(site.Write(t), nil)
	if text := fmt.Sprint(err); strings.Contains(text, "contents_percent_of") || !strings.Contains(text, "in curves.csv: a column percent_of") {
		t.Errorf("got %v", err)
	}
}

func TestMapsOfLevelsSayThatTheTerrainUnderThemIsUnchecked(t *testing.T) {
	if got := load(t, brook.Mapped("level").Replace("buildings.csv", "ground_m", "unread")).Unchecked; !slices.Contains(got, UncheckedHeights) {
		t.Errorf("%v are unchecked", got)
	}
}

func TestTheSeaAndTheLandMustHaveOneDatumEvenIfNoFileNamesIt(t *testing.T) {
	coast := func(land, sea string) brook.Site {
		return under(under(brook.Coast(), "[terrain]", fmt.Sprintf("datum = %q", land)), "[sea]", fmt.Sprintf("datum = %q", sea))
	}
	checkRefusals(t, map[string]brook.Site{
		"sea.datum measures heights from MLLW, but terrain.datum from NAVD88":      coast("NAVD 88", "mean lower low water"),
		"sea.datum measures heights from CGVD28, but terrain.datum from CGVD2013":  coast("CGVD2013", "CGVD28"),
		"terrain.datum measures heights from NGVD29, but terrain.asc from NAVD88":  under(coast("NGVD29", "NGVD29"), "[terrain]", "crs = 'EPSG:3395+5703'"),
		"maps.datum measures heights from NGVD29, but buildings.datum from NAVD88": under(brook.Mapped("level"), "[buildings]", "datum = 'NAVD88'").Append("study.toml", "datum = 'NGVD 1929'"),
	})
	if got := load(t, coast("NAVD 88", "navd88")).Unchecked; !slices.Equal(got, []string{UncheckedHeights}) {
		t.Errorf("with one datum, %v are unchecked", got)
	}
	if got := load(t, brook.Coast()).Unchecked; !slices.Equal(got, []string{UncheckedHeights, UncheckedDatum}) {
		t.Errorf("with no datum, %v are unchecked", got)
	}
}

func TestStatedFactsThatCannotBeRightAreRefused(t *testing.T) {
	curves := func(structure, first, second string) brook.Site {
		site := brook.New()
		site["curves.csv"] = fmt.Sprintf("occtype,part,depth_m,damage_pct,percent_of\nHOME,structure,0,0,%s\nHOME,structure,1,50,\nHOME,contents,0,0,%s\nHOME,contents,1,50,%s\n", structure, first, second)
		return site
	}
	gauge := func(keys string) brook.Site { return brook.New().Append("study.toml", "[[observed]]\n"+keys) }
	checkRefusals(t, map[string]brook.Site{
		`row 4: percent_of is "value"`:                               curves("", "value", ""),
		`row 2: percent_of is "contents", but a structure`:           curves("contents", "", ""),
		`row 5: percent_of is "val_cont", but an earlier`:            curves("", "Structure", "val_cont"),
		"row 2: val_struct is 0, so its contents would lose nothing": edited("study.toml", `"contents"`, `"structure"`).Replace("buildings.csv", "100000.25", "0"),
		`contents_percent_of is "both"`:                              edited("study.toml", `"contents"`, `"both"`),
		"damage_begins is 25, but must lie between 1 and 10":         brook.Mapped("depth").Replace("study.toml", "begins = 10", "begins = 25"),
		"damage_begins goes with maps":                               brook.Mapped("depth").Append("study.toml", "[[scenario]]\nname = 'x'\nraise_floors = 1\ndamage_begins = 2"),
		"a gauge has point = [x, y] and rating":                      gauge("point = [850, 450]\nrating = [[100]]"),
		"no_banks says that the site has no bank":                    under(brook.New(), "[terrain]", "no_banks = true\nsurvey = 's.csv'").Append("s.csv", "x,y,ground_m,feature\n850,550,102.5,crest\n"),
		"in place of size":                                           gauge("point = [850, 450]\nrating = [[100, 102]]\nsize = 5"),
		"has no terrain under it":                                    gauge("point = [-850, 450]\nrating = [[100, 102]]"),
		"a rating's level is NaN":                                    gauge("point = [850, 450]\nrating = [[100, nan]]"),
	})
}
