//! What may follow a town's name: its country or its province.

use std::collections::HashMap;
use std::sync::LazyLock;

use alibi_proof::Country;

use crate::cities::provinces;
use crate::countries::{is_part_of, possible_meanings};
use crate::{City, fold};

/// What some countries are called at home, where that is not the English name.
const HOME_NAMES: &str = "AL Shqipëria|AT Österreich|BA Bosna i Hercegovina|BE België|BE Belgique|BG България|\
    BR Brasil|BY Беларусь|CH Schweiz|CH Suisse|CH Svizzera|CM Cameroun|CN 中国|CY Κύπρος|CZ Česko|\
    DE Deutschland|DK Danmark|DZ Algérie|DZ الجزائر|EE Eesti|EG مصر|ES España|FI Suomi|GE საქართველო|GR Ελλάδα|\
    HR Hrvatska|HU Magyarország|IE Éire|IL ישראל|IN भारत|IQ العراق|IR ایران|IS Ísland|IT Italia|JP 日本|KR 대한민국|\
    KZ Қазақстан|KZ Казахстан|LB Liban|LB لبنان|LT Lietuva|LV Latvija|MA Maroc|MA المغرب|ME Crna Gora|NL Nederland|\
    NO Norge|PH Pilipinas|PL Polska|RS Srbija|RS Србија|RU Россия|SE Sverige|SI Slovenija|SK Slovensko|SY سوريا|\
    TH ประเทศไทย|TN Tunisie|TN تونس|TW 台灣|UA Україна";

/// The postal abbreviations that GeoNames does not use as its codes.
const ABBREVIATIONS: &str = "AB Alberta|BC British Columbia|MB Manitoba|NB New Brunswick|NL Newfoundland and Labrador|\
    NS Nova Scotia|ON Ontario|PE Prince Edward Island|QC Quebec|SK Saskatchewan|ACT Australian Capital Territory|\
    NSW New South Wales|NT Northern Territory|QLD Queensland|SA South Australia|TAS Tasmania|VIC Victoria|\
    WA Western Australia|AC Acre|AL Alagoas|AP Amapá|AM Amazonas|BA Bahia|CE Ceará|DF Federal District|\
    ES Espírito Santo|GO Goiás|MA Maranhão|MT Mato Grosso|MS Mato Grosso do Sul|MG Minas Gerais|PA Pará|PB Paraíba|\
    PR Paraná|PE Pernambuco|PI Piauí|RJ Rio de Janeiro|RN Rio Grande do Norte|RS Rio Grande do Sul|RO Rondônia|\
    RR Roraima|SC Santa Catarina|SP São Paulo|SE Sergipe|TO Tocantins";

fn rows(table: &'static str) -> impl Iterator<Item = (&'static str, &'static str)> {
    table.split('|').filter_map(|row| row.split_once(' '))
}

/// Tells whether a city lies in any country or province that goes by this name. A territory's towns are its country's too.
pub(crate) fn lies_in(name: &str) -> impl Fn(&City) -> bool {
    static AT_HOME: LazyLock<HashMap<String, Country>> =
        LazyLock::new(|| rows(HOME_NAMES).map(|(code, name)| (fold(name), code.parse().expect("a code"))).collect());
    let folded = fold(name);
    let countries: Vec<Country> = AT_HOME.get(&folded).copied().into_iter().chain(possible_meanings(name)).collect();
    let spelled_out =
        rows(ABBREVIATIONS).filter(|(short, _)| short.eq_ignore_ascii_case(&folded)).map(|(_, whole)| whole);
    let provinces: Vec<_> = spelled_out.flat_map(provinces).chain(provinces(name)).copied().collect();
    move |city| {
        countries.iter().any(|&country| country == city.country || is_part_of(city.country, country))
            || provinces.contains(&(city.country, city.province))
            || !city.province.is_empty() && city.province.eq_ignore_ascii_case(&folded)
    }
}
