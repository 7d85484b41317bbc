package api

// A Route is an entry of the route table, for tests that must not miss one.
type Route struct {
	Method, Path                       string
	Analysts, Operators, Offices, Page bool
}

func Routes() (all []Route) {
	for _, r := range routes {
		all = append(all, Route{r.method, r.path, r.rights&analysts != 0, r.rights&operators != 0, r.rights&offices != 0, r.rights&page != 0})
	}
	return all
}

const SurveyEvery = surveyEvery
